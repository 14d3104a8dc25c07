"""Values of a few KiB on small disks. Each takes a whole page once it is copied. Mounting takes root."""

import itertools
import shutil

import pytest
from harness import STEADY, eventually
from small_values import RIGHT, TABLE, adding, insist, on_small_disk


def test_deleting_every_other_value_makes_room(mount, folder, new_shard):
    shard = new_shard().up(standbys=0, settings=[on_small_disk(mount, folder, "n1", 128), "redo_time=1s"])
    shard.sql(TABLE)
    # In all they are more than the disk holds.
    for first in range(0, 44_000, 500):
        insist(shard, adding(first, 500))
        insist(shard, f"DELETE FROM docs WHERE id >= {first} AND id % 2 = 0")
    assert shard.sql(RIGHT) == [(22_000,)]


def test_a_lost_disk_is_cloned_onto_an_equal_one(mount, folder, new_shard):
    shard = new_shard().up(settings=[STEADY, on_small_disk(mount, folder, "n3", 96), "redo_time=1s"])
    shard.sql(TABLE)
    # As pages they are more than the disk holds.
    for first in range(0, 13_000, 500):
        insist(shard, adding(first, 500))
    shard.await_archive()
    shard.run("cluster", "stop", "n3")
    shutil.rmtree(folder / "disk/data")
    shard.run("cluster", "start", "n3")
    shard.await_state("n3", "standby")
    assert shard.sql(RIGHT, node="n3") == [(13_000,)]
    shard.run("compare")


def test_lost_files_are_resynced_onto_the_same_disk(mount, folder, new_shard):
    settings = [STEADY, on_small_disk(mount, folder, "n3", 96), "redo_time=1s", "page_check_interval=0s"]
    shard = new_shard().up(settings=settings)
    shard.sql(TABLE)
    for first in range(0, 13_000, 500):
        insist(shard, adding(first, 500))
    eventually("the values are kept", lambda: (shard.node("n3").get("kept_log_bytes") or 0) > 36 << 20)
    shard.run("cluster", "stop", "n3")
    for file in sorted((folder / "disk/data/log").glob("*.kept"))[:-1]:
        file.unlink()
    shard.run("cluster", "start", "n3")
    shard.await_state("n3", "standby")
    shard.run("resync", "n3")
    assert shard.node("n3")["kept_log_bytes"] > 30 << 20
    assert shard.sql(RIGHT, node="n3") == [(13_000,)]
    shard.run("compare")


def test_a_resync_fetches_no_values_that_the_node_holds_as_pages(new_shard):
    shard = new_shard().up(settings=[STEADY, "redo_time=1s"])
    shard.sql(TABLE)
    firsts = itertools.count(0, 1000)

    def kept_after_more():
        shard.sql(adding(next(firsts), 1000))
        shard.await_replay()
        shard.await_archive()
        return (shard.node("n1").get("kept_log_bytes") or 0) > 8 << 20

    eventually("values are kept", kept_after_more)
    shard.run("cluster", "stop", "n3")
    shutil.rmtree(shard.dir / "n3")
    shard.run("cluster", "start", "n3")
    shard.await_state("n3", "standby")
    shard.run("cluster", "stop", "n3")
    crowded = {"TIDELINE_FAULTS": "resync.has_room=fail,resync.values_taken=crash"}
    shard.run("cluster", "start", "n3", env=crowded)
    shard.await_state("n3", "standby")
    shard.run("resync", "n3")
    assert shard.sql(RIGHT, node="n3") == [(next(firsts),)]


def test_a_node_that_missed_a_rollback_frees_room_for_it(mount, folder, new_shard):
    shard = new_shard().up(settings=[STEADY, on_small_disk(mount, folder, "n3", 128), "redo_time=1s"])
    shard.sql(TABLE)
    shard.run("backup", "create")
    shard.run("restore-point", "good")
    # Their pages fit the disk, but not beside their records.
    for first in range(0, 12_000, 500):
        insist(shard, adding(first, 500))
        shard.await_replay()
    eventually("the values are kept", lambda: (shard.node("n3").get("kept_log_bytes") or 0) > 30 << 20)
    shard.run("cluster", "stop", "n3")
    done = shard.heard("rollback", "--to-name", "good", "--yes")
    assert done.returncode == 0, done.stderr
    shard.run("cluster", "start", "n3")
    shard.await_state("n3", "standby")
    shard.run("compare")


@pytest.mark.parametrize(("short", "megabytes"), [("n3", 128), ("n2", 88)])
def test_a_rollback_is_refused_unless_every_node_has_room(mount, folder, new_shard, short, megabytes):
    shard = new_shard().up(settings=[STEADY, on_small_disk(mount, folder, short, megabytes), "redo_time=1s"])
    shard.sql(TABLE)
    shard.run("backup", "create")
    shard.run("restore-point", "good")
    for first in range(0, 8000, 500):
        insist(shard, adding(first, 500))
        shard.await_replay()
    eventually("the places are holes", lambda: (shard.node(short).get("data_bytes") or 1 << 30) < 48 << 20)
    for how in ("--dry-run", "--yes"):
        done = shard.heard("rollback", "n3", "--to-name", "good", how)
        assert done.returncode == 1 and f"{short} has no room" in done.stderr, done
    insist(shard, adding(8000, 1))
    assert shard.sql("SELECT count(*) FROM docs") == [(8001,)]
