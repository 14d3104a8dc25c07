"""A node rejoins on the disk that it ran on. Mounting takes root."""

import os
import shutil

import pytest
from harness import STEADY, eventually, position
from small_values import RIGHT, TABLE, adding, insist, on_small_disk

MIB = 1 << 20
VALUES = 13_000  # As pages they are more than the disk holds.


@pytest.fixture
def tight(mount, folder, new_shard):
    """A shard whose n3 has a small disk."""
    settings = [STEADY, on_small_disk(mount, folder, "n3", 96), "redo_time=1s", "page_check_interval=0s"]
    shard = new_shard().up(settings=settings)
    shard.sql(TABLE)
    return shard


def add_values(shard):
    for first in range(0, VALUES, 500):
        insist(shard, adding(first, 500))
        shard.await_replay()
    eventually("the values are kept", lambda: (shard.node("n3").get("kept_log_bytes") or 0) > 36 * MIB)


def roll_back_without_n3(shard):
    shard.run("cluster", "stop", "n3")
    done = shard.heard("rollback", "--to-name", "good", "--yes")
    assert done.returncode == 0, done.stderr


def start_n3(shard):
    shard.run("cluster", "start", "n3")
    shard.await_state("n3", "standby")


def test_after_a_missed_rollback_of_new_values(tight, folder):
    tight.run("backup", "create")
    tight.run("restore-point", "good")
    add_values(tight)
    roll_back_without_n3(tight)
    start_n3(tight)
    tight.run("compare")

    # A clone needs no room for the blank pages either, and they can be used again.
    tight.run("cluster", "stop", "n3")
    shutil.rmtree(folder / "disk/data")
    start_n3(tight)
    insist(tight, adding(0, 500))
    tight.await_replay()
    assert tight.sql(RIGHT, node="n3") == [(500,)]
    tight.run("compare")


def test_after_its_kept_files_were_cut_short(tight, folder):
    add_values(tight)
    tight.run("cluster", "stop", "n3")
    for file in sorted((folder / "disk/data/log").glob("*.kept"))[:-1]:
        os.truncate(file, file.stat().st_size // 10)
    start_n3(tight)
    tight.run("resync", "n3")
    tight.run("cluster", "stop", "n3")
    assert shutil.disk_usage(folder / "disk").used < 80 * MIB
    start_n3(tight)
    assert tight.sql(RIGHT, node="n3") == [(VALUES,)]
    tight.run("compare")


def test_after_it_missed_more_log_than_its_disk_holds(tight):
    tight.sql(
        "CREATE TABLE wide (body bytea); CREATE TABLE hot AS SELECT generate_series(1, 2000), '' AS note"
    )
    tight.await_replay()
    tight.run("cluster", "stop", "n3")

    def update(megabytes):
        goal = tight.saved() + megabytes * MIB
        while tight.saved() < goal:
            tight.sql("UPDATE hot SET note = repeat(md5(random()::text), 30)")

    update(20)
    # Zeros take many pages, but little log.
    tight.sql("INSERT INTO wide SELECT %b FROM generate_series(1, 20000)", [bytes(1500)])
    update(100)
    # Its log arrives sooner than it is replayed, and it copies no pages instead.
    tight.run(
        "cluster", "start", "n3", env={"TIDELINE_FAULTS": "replay.batch=sleep:150,pages.disk_space=fail"}
    )
    tight.await_state("n3", "standby")
    tight.run("compare")


def test_an_election_does_not_wait_for_its_replay(tight):
    tight.sql("CREATE TABLE hot AS SELECT generate_series(1, 2000), '' AS note")
    tight.await_replay()
    tight.run("cluster", "stop", "n3")
    goal = tight.saved() + 24 * MIB
    while tight.saved() < goal:
        tight.sql("UPDATE hot SET note = repeat(md5(random()::text), 30)")
    tight.kill("n1")
    tight.run("cluster", "stop", "n1")
    # Its replay stands still, as when new pages find no room.
    tight.run("cluster", "start", "n3", check=False, env={"TIDELINE_FAULTS": "replay.batch=sleep:600000"})
    try:
        assert tight.primary(other_than="n1") == "n2"
    finally:
        tight.kill("n3")


def test_after_a_restore_that_would_not_fit_in_its_place(tight, folder):
    add_values(tight)
    tight.run("backup", "create")
    tight.run("cluster", "stop", "n3")
    tight.await_archive()
    assert "left as it is" in tight.refusal("restore", "--reuse", "--into", folder / "disk/data")
    start_n3(tight)
    assert tight.node("n3")["last_rejoin"]["bytes_copied"] == 0
    assert tight.sql(RIGHT, node="n3") == [(VALUES,)]


def test_a_restore_needs_no_room_for_the_holes_that_it_keeps(mount, folder, new_shard):
    shard = new_shard().up(standbys=0, settings=[on_small_disk(mount, folder, "n1", 256), "redo_time=1s"])
    data = folder / "disk/data"
    shard.sql("CREATE TABLE old (note text)")
    for _ in range(20):
        insist(shard, "INSERT INTO old SELECT repeat(md5(n::text), 30) FROM generate_series(1, 5000) n")
    shard.run("backup", "create")
    eventually("there is room", lambda: shard.run("restore-point", "full", check=False).returncode == 0)
    shard.sql("DROP TABLE old")
    eventually("its pages are holes", lambda: (data / "pages/000000.pages").stat().st_blocks * 512 < 30 * MIB)
    saved = shard.saved()
    eventually("a checkpoint has them", lambda: position(shard.node("n1").get("redo_lsn") or "0/0") >= saved)
    shard.run("backup", "create")
    eventually("its log is gone", lambda: shutil.disk_usage(data).used < 90 * MIB)
    shard.run("cluster", "stop", "n1")
    # Another program leaves less than the table took.
    with (folder / "disk/other").open("wb") as other:
        os.posix_fallocate(other.fileno(), 0, (256 - 100) * MIB)

    assert "left as it is" in shard.refusal("restore", "--reuse", "--into", data, "--to-name", "full")
    assert "Kept" in shard.run("restore", "--reuse", "--into", data).stderr


@pytest.mark.parametrize("megabytes", [112, 120])
def test_a_restore_that_just_fits_has_the_room_of_the_log(mount, folder, new_shard, megabytes):
    settings = [on_small_disk(mount, folder, "n1", megabytes), "redo_time=1s"]
    shard = new_shard().up(standbys=0, settings=settings)
    shard.sql(TABLE)
    for first in range(0, VALUES, 500):
        insist(shard, adding(first, 500))
    shard.run("backup", "create")
    shard.run("cluster", "stop", "n1")
    shard.run("restore", "--reuse", "--into", folder / "disk/data")


def test_a_refused_restore_takes_no_room(mount, folder, new_shard):
    shard = new_shard().up(standbys=0, settings=[on_small_disk(mount, folder, "n1", 320), "redo_time=1s"])
    data = folder / "disk/data"

    def page_bytes():
        return (data / "pages/000000.pages").stat().st_blocks * 512

    shard.sql(TABLE)
    for first in range(0, 6000, 500):
        insist(shard, adding(first, 500))
    shard.sql("CREATE TABLE old (note text)")
    for _ in range(20):
        insist(shard, "INSERT INTO old SELECT repeat(md5(n::text), 30) FROM generate_series(1, 5000) n")
    shard.run("backup", "create")
    eventually("there is room", lambda: shard.run("restore-point", "full", check=False).returncode == 0)
    shard.sql("DROP TABLE old")
    eventually("its pages are holes", lambda: page_bytes() < 30 * MIB)
    saved = shard.saved()
    eventually("a checkpoint has them", lambda: position(shard.node("n1").get("redo_lsn") or "0/0") >= saved)
    eventually("its log is gone", lambda: shutil.disk_usage(data).used < 110 * MIB)
    shard.run("cluster", "stop", "n1")
    # Another program leaves room for the values, but not for the dropped table.
    with (folder / "disk/other").open("wb") as other:
        os.posix_fallocate(other.fileno(), 0, (320 - 150) * MIB)

    before = page_bytes()
    said = shard.refusal("restore", "--reuse", "--into", data, "--to-name", "full")
    assert "has room for" in said
    assert page_bytes() <= before
