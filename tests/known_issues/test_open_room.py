"""Open bugs in which pages take room that is needed."""

import shutil

from harness import STEADY, eventually, tideline
from known_issues import known_issue, shows_the_bug
from small_values import TABLE, adding, insist, on_small_disk

MIB = 1 << 20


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


@known_issue("a standby's new pages take the room of the log that an election needs")
def test_a_primary_is_elected_beside_a_standby_that_its_pages_have_filled(mount, folder, new_shard):
    shard = new_shard().up(settings=[STEADY, on_small_disk(mount, folder, "n3", 48)])
    shard.sql("CREATE TABLE wide (body bytea); CREATE TABLE notes (note text)")
    # Zeros take many pages, but little log.
    shard.run("cluster", "stop", "n3")
    shard.sql("INSERT INTO wide SELECT %b FROM generate_series(1, 40000)", [bytes(1500)])
    shard.run("cluster", "start", "n3", check=False)
    eventually("its disk is full", lambda: shutil.disk_usage(folder / "disk").free < 4 << 20)
    shard.sql("INSERT INTO notes SELECT repeat(md5(n::text), 30) FROM generate_series(1, 30000) n")
    shard.kill("n1")
    shard.run("cluster", "stop", "n1")
    with shows_the_bug():
        eventually("it leads", lambda: shard.node("n2")["state"] == "primary", patience_s=8)
