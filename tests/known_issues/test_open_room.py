"""Open bugs in which values of a few KiB take a whole page each."""

from harness import STEADY, eventually, tideline
from known_issues import known_issue, shows_the_bug
from small_values import TABLE, adding, insist, on_small_disk


@known_issue("a restore gives each small value a page, and so does not fit the disk that it came from")
def test_a_restore_fits_an_equal_disk(mount, folder, new_shard):
    shard = new_shard().up(standbys=0, settings=[on_small_disk(mount, folder, "n1", 96), "redo_time=1s"])
    shard.sql(TABLE)
    for first in range(0, 13_000, 500):
        insist(shard, adding(first, 500))
    shard.run("backup", "create")
    equal = mount(folder / "equal", "-t", "tmpfs", "-o", "size=96m", "tmpfs")
    done = tideline("restore", "--repo", shard.dir / "repo", "--into", equal / "data", check=False)
    with shows_the_bug():
        assert done.returncode == 0, done.stderr


@known_issue("a node that missed a rollback needs a page for each value that comes back")
def test_a_node_that_missed_a_rollback_needs_no_more_room_than_before(mount, folder, new_shard):
    shard = new_shard().up(settings=[STEADY, on_small_disk(mount, folder, "n3", 96), "redo_time=1s"])
    shard.sql(TABLE)
    for first in range(0, 13_000, 500):
        insist(shard, adding(first, 500))
        shard.await_replay()
    shard.run("backup", "create")
    shard.run("restore-point", "good")
    for first in range(0, 13_000, 500):
        insist(shard, f"DELETE FROM docs WHERE id < {first + 500}")
        insist(shard, adding(13_000 + first, 500))
        shard.await_replay()
    shard.run("cluster", "stop", "n3")
    assert shard.heard("rollback", "--to-name", "good", "--yes").returncode == 0
    shard.run("cluster", "start", "n3", check=False)
    with shows_the_bug():
        eventually("it serves", lambda: shard.node("n3")["state"] == "standby", patience_s=8)
