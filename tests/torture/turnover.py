"""Tables that come, shrink and go between backups, so that pages are freed and reused.

Each change also notes, in the same transaction, a digest of what its table then holds on the shard.
"""

import contextlib
import random
import time
from collections.abc import Iterator

import psycopg

from .clients import Connection, Watchdog, connect
from .shard import Shard, Stuck

DIGEST = "SELECT md5(string_agg(k || note, ',' ORDER BY k)) FROM {}"
TABLES = "SELECT tablename FROM pg_tables WHERE tablename LIKE 'turnover%' ORDER BY 1"


def differences(connection: Connection) -> Iterator[str]:
    """Between a restore's tables and the shard's."""
    try:
        if not (tables := [name for (name,) in connection.execute(TABLES)]):
            return
        noted = dict(connection.execute("SELECT name, digest FROM digests").fetchall())
        if sorted(tables) != sorted(noted):
            yield f"has the tables {tables}, not {sorted(noted)}"
        for table in tables:
            if connection.execute(DIGEST.format(table)).fetchall() != [(noted.get(table),)]:
                yield f"has other rows in {table} than the shard had"
    except psycopg.Error as error:
        yield f"answers {error}"


class Turnover:
    """A fault may cut any step short."""

    def __init__(self, shard: Shard, watchdog: Watchdog, rng: random.Random) -> None:
        self.shard, self.watchdog, self.rng = shard, watchdog, rng
        self._tables = 0
        self._staging: str | None = None
        self._writer, self._reader = contextlib.ExitStack(), contextlib.ExitStack()

    def step(self) -> bool:
        """Comes before each backup. True if it should be an incremental one."""
        staging, self._staging = self._staging, None
        with contextlib.suppress(Stuck, psycopg.Error):
            primary = self.shard.require("status", "--json").json()["conninfo"]
            with contextlib.closing(connect(primary)) as connection, self.watchdog.limit(connection, 10):
                if staging:
                    self._reuse_and_drop(connection, staging)
                else:
                    self._fill_and_thin(connection, primary)
                self.shard.recorder.add("figures", **{"steps of turnover": 1})
        return staging is not None

    def close(self) -> None:
        self._reader.close()
        self._writer.close()

    def _fill_and_thin(self, connection: Connection, primary: str) -> None:
        self.close()
        connection.execute("CREATE TABLE IF NOT EXISTS digests (name text PRIMARY KEY, digest text)")
        connection.execute("CREATE TABLE IF NOT EXISTS jobs (k int)")
        for (table,) in connection.execute(TABLES).fetchall():
            self._drop(connection, table)
        staging = self._create(connection, self.rng.randint(500, 5000))
        # An open writer makes a restored shard repeat clean-up. An open reader puts clean-up off.
        self._hold(self._writer, primary, "BEGIN; INSERT INTO jobs VALUES (1)")
        self._hold(self._reader, primary, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM jobs")
        self._change(connection, staging, f"DELETE FROM {staging} WHERE k > {self.rng.randint(1, 9)}")
        self._staging = staging

    def _reuse_and_drop(self, connection: Connection, staging: str) -> None:
        self._reader.close()
        time.sleep(self.rng.random())
        for _ in range(self.rng.randint(1, 8)):
            self._create(connection, self.rng.randint(1, 8))
        self._drop(connection, staging)
        time.sleep(self.rng.random())

    def _hold(self, holder: contextlib.ExitStack, primary: str, statements: str) -> None:
        if self.rng.random() < 0.75:
            connection = holder.enter_context(contextlib.closing(connect(primary)))
            with self.watchdog.limit(connection, 10):
                connection.execute(statements)

    def _create(self, connection: Connection, rows: int) -> str:
        self._tables += 1
        table = f"turnover_{self._tables}"
        self._change(
            connection,
            table,
            f"CREATE TABLE {table} (k int PRIMARY KEY, note text); INSERT INTO digests VALUES ('{table}');"
            f"INSERT INTO {table} SELECT k, rpad('{table}', 200, '.') FROM generate_series(1, {rows}) k",
        )
        return table

    def _change(self, connection: Connection, table: str, statements: str) -> None:
        connection.execute(
            f"{statements}; UPDATE digests SET digest = ({DIGEST.format(table)}) WHERE name = '{table}'"
        )

    def _drop(self, connection: Connection, table: str) -> None:
        connection.execute(f"DROP TABLE {table}; DELETE FROM digests WHERE name = '{table}'")
