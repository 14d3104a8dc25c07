"""A node whose disk cannot read a sector, or failed to store one."""

import random

import pytest
from harness import Payments, eventually, position

from .disk import BLOCK, Disk
from .machines import SHIM

PAGE = 8192
ROWS = "INSERT INTO payments SELECT id, 1 FROM generate_series(1, 200000) id"
TOTAL = "SELECT sum(amount) FROM payments"


@pytest.fixture
def disk(shard):
    """That of n3, which is down, and has written all pages of a table."""
    shard.sql(Payments.TABLE)
    # The notes of a few pages go into the journal.
    for statement in (ROWS, "UPDATE payments SET id = -id WHERE id IN (1, 200000)"):
        shard.sql(statement)
        shard.await_replay()
        write_pages(shard)
    shard.run("cluster", "stop", "n3")
    disk = Disk(shard.dir / "n3", str(shard.dir / "repo"), SHIM)
    yield disk
    shard.down()
    disk.close()


def write_pages(shard):
    shard.run("backup", "create", "--from", "n3", "--checkpoint-spread", "1ms")


def start(shard, disk):
    shard.run("cluster", "start", "n3", env=disk.environment)
    shard.await_state("n3", "standby")


def test_an_unreadable_page_that_compare_meets_is_fetched(shard, disk):
    start(shard, disk)
    disk.spoil(disk.data / "pages/000000.pages", 100 * PAGE)
    assert "n3" in shard.refusal("compare")
    eventually("the sector is written again", lambda: not disk["bad_inode"])
    eventually("the nodes agree", lambda: shard.run("compare", check=False).returncode == 0)


@pytest.mark.parametrize(
    "name", ["control", "control.twin", "positions.1", "position-seals.1", "position-changes.even"]
)
def test_an_unreadable_sector_that_other_files_make_up_for(shard, disk, name):
    assert (disk.data / name).stat().st_size > 0
    disk.spoil(disk.data / name, 0)
    start(shard, disk)
    assert shard.sql(TOTAL, node="n3") == [(200000,)]


def test_an_unreadable_sector_past_the_end_of_the_log(shard, disk):
    bad = position(shard.status()["saved_lsn"]) + 16 * BLOCK
    segment = max(file for file in disk.data.glob("log/*.log") if int(file.stem, 16) <= bad)
    disk.spoil(segment, BLOCK + bad - int(segment.stem, 16))
    start(shard, disk)
    assert shard.sql(TOTAL, node="n3") == [(200000,)]


def test_notes_that_only_the_kernels_cache_holds_are_not_taken_for_stored(shard, disk):
    notes = disk.contents("position*")
    environment = disk.environment | {"TIDELINE_FAULTS": "checkpoint.before_record=crash"}
    shard.run("cluster", "start", "n3", "--set", "redo_time=1h", env=environment)
    shard.await_state("n3", "standby")
    shard.sql("UPDATE payments SET amount = 2 WHERE id % 100 = 0")
    shard.await_replay()
    shard.run("backup", "create", "--from", "n3", "--checkpoint-spread", "1ms", check=False)
    shard.await_state("n3", "down")

    # As if it had ended a step earlier, because the syncs of the notes failed.
    disk.fail_to_store(notes)
    start(shard, disk)
    shard.await_replay()
    write_pages(shard)
    shard.run("cluster", "stop", "n3")
    disk.lose_power(random.Random(1))
    start(shard, disk)
    shard.run("compare")
