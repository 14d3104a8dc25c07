"""Open bugs of a disk on which another program has left no free byte."""

import contextlib
import errno

from harness import eventually, position
from known_issues import known_issue, shows_the_bug

from tests.torture.disk import Disk
from tests.torture.machines import SHIM

PATIENCE_S = 8


def disk_of(shard):
    """Call it while the node is stopped."""
    return contextlib.closing(Disk(shard.dir / "n1", str(shard.dir / "repo"), SHIM))


def log_start(shard):
    return position((shard.node("n1").get("log") or {}).get("start_lsn") or "0/0")


def pass_ballast(shard):
    """Gives a position before which the node needs no log, once that is archived."""
    shard.sql("CREATE TABLE ballast (body bytea)")
    shard.sql("INSERT INTO ballast SELECT gen_random_bytes(1000) FROM generate_series(1, 30000)")
    goal = shard.saved()
    eventually("a checkpoint", lambda: position(shard.node("n1")["redo_lsn"] or "0/0") >= goal)
    return goal // 2


@known_issue("dead large values are freed by copying the live ones, which takes room")
def test_dead_values_give_their_room_back(new_shard):
    shard = new_shard().up(standbys=0, settings=["redo_time=200ms"])
    shard.sql("CREATE TABLE docs (id int PRIMARY KEY, body text)")
    shard.sql("INSERT INTO docs SELECT n, repeat(md5(n::text), 250) FROM generate_series(1, 2000) n")
    values_end = shard.saved()
    shard.run("cluster", "stop", "n1")
    with disk_of(shard) as disk:
        shard.run("cluster", "start", "n1", env=disk.environment)
        shard.primary()
        shard.sql("DELETE FROM docs WHERE id % 4 = 0")  # So few are not collected while there is room.
        pass_ballast(shard)
        eventually("they have left the log", lambda: log_start(shard) >= values_end)

        def kept_bytes():
            files = (shard.dir / "n1/log").glob("*.kept")
            early = [file for file in files if int(file.name[:16], 16) < values_end // 2]
            return sum(file.stat().st_blocks * 512 for file in early)

        before = kept_bytes()
        assert before > 0
        disk["disk_full"] = 1
        with shows_the_bug():
            eventually("room comes back", lambda: kept_bytes() < before, PATIENCE_S)


@known_issue("no log goes before the repository's count is stored, and the first time that takes room")
def test_a_node_that_first_starts_on_a_full_disk_frees_its_log(new_shard):
    shard = new_shard().up(standbys=0, settings=["redo_time=200ms"])
    shard.run("cluster", "stop", "n1")
    with disk_of(shard) as disk:
        shard.run("cluster", "start", "n1", env=disk.environment)
        shard.primary()
        disk["repository_errno"] = errno.EIO
        goal = pass_ballast(shard)
        disk["disk_full"] = 1
        (shard.dir / "n1/repository-tally").unlink()  # As if it had never found room.
        disk["repository_errno"] = 0
        eventually("it is archived", lambda: position(shard.status()["archived_lsn"] or "0/0") > goal)
        with shows_the_bug():
            eventually("log is freed", lambda: log_start(shard) > goal, PATIENCE_S)
