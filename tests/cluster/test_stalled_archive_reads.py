"""A consumer is heard while the archive keeps its sender waiting."""

import contextlib
import fcntl
import signal

from consumers import OPTIONS, replication
from harness import eventually, position
from test_slots import FILL, PUBLISHED, create_slot, of_slot, pay


def keep_others_out(file):
    """Whoever else opens the file waits."""
    fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # The word of that is ignored.
    with contextlib.suppress(BlockingIOError):
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        return True
    return False


def test_a_confirmation_is_stored_while_the_archive_stalls(new_shard):
    shard = new_shard().up(standbys=0, settings=["redo_time=200ms"])
    shard.sql(PUBLISHED)
    create_slot(shard)
    pay(shard, 1)
    paid_at = shard.saved()
    shard.await_archive()
    objects = [path for path in (shard.dir / "repo/log").glob("*/**/*") if path.is_file()]

    def gone_from_disk():
        shard.sql(FILL)
        return position(shard.node("n1").get("log", {}).get("start_lsn", "0/0")) > paid_at

    eventually("the node has deleted that log", gone_from_disk)
    with replication(shard.conninfo()) as cursor, contextlib.ExitStack() as held:
        for path in objects:
            with contextlib.suppress(FileNotFoundError):
                file = held.enter_context(path.open("rb"))
                eventually("nobody else has it open", lambda file=file: keep_others_out(file))
        cursor.start_replication("s", start_lsn=paid_at, options=OPTIONS)
        for confirmed in (paid_at - 1, paid_at):  # The first may come before the sender reads.
            cursor.send_feedback(flush_lsn=confirmed, force=True)
            eventually(
                "it is stored", lambda at=confirmed: position(of_slot(shard, "confirmed_flush_lsn")) == at
            )
