"""A client that notices every pause in writes."""

import threading
import time
from itertools import pairwise

from psycopg import pq


class Prober(threading.Thread):
    """Commits small rows, and reconnects at once. It calls libpq directly, which tries each listed host."""

    def __init__(self, conninfo: str, gap_s: float = 0.002) -> None:
        super().__init__(daemon=True)
        self.conninfo, self.gap_s, self.stopped = conninfo, gap_s, threading.Event()
        self.commits: list[float] = []
        self.start()

    def run(self) -> None:
        while not self.stopped.is_set():
            connection = pq.PGconn.connect(self.conninfo.encode())
            while connection.status == pq.ConnStatus.OK and self.commit(connection):
                if self.stopped.wait(self.gap_s):
                    break
            connection.finish()
            time.sleep(0.005)

    def commit(self, connection: pq.abc.PGconn) -> bool:
        result = connection.exec_(b"INSERT INTO drill_batch VALUES (%d, '')" % time.time_ns())
        if result.status == pq.ExecStatus.COMMAND_OK:
            self.commits.append(time.time())
        return bool(result.status == pq.ExecStatus.COMMAND_OK)

    def longest_gap_s(self, since: float) -> float:
        """Stops it. The time since its last commit counts as a gap too."""
        self.stopped.set()
        self.join()
        moments = [*self.commits, time.time()]
        return max(later - earlier for earlier, later in pairwise(moments) if later > since)
