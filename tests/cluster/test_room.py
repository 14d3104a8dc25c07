"""Short of room, a shard refuses writes, goes on answering, and resumes by itself."""

import shutil

import psycopg
import pytest
from control_file import begin_log_at_redo
from harness import connect, eventually, position

MIB = 1 << 20
LIMIT_MIB = 64
ROWS = "INSERT INTO entry (note) SELECT repeat('b', 1000) FROM generate_series(1, %s)"


def shard_with_a_log_limit(new_shard):
    shard = new_shard().up(settings=[f"log_limit={LIMIT_MIB}MiB", "redo_distance=16MiB"])
    shard.sql("CREATE TABLE entry (id bigserial PRIMARY KEY, note text)")
    shard.await_replay()
    return shard


def takes_writes(shard):
    try:
        shard.sql(ROWS % 1)
    except psycopg.errors.DiskFull:
        return False
    return True


def logged_mib(shard):
    return position(shard.node("n1")["flushed_lsn"]) // MIB


def test_undoing_a_refused_statement_waits_for_room(new_shard):
    shard = shard_with_a_log_limit(new_shard)
    shard.kill("n3")
    with pytest.raises(psycopg.errors.DiskFull):
        shard.sql(ROWS % 1_000_000)
    log = shard.dir / "n1.log"
    eventually(
        "clean-up waits, or overruns the limit",
        lambda: "cleanup.failed" in log.read_text() or logged_mib(shard) > LIMIT_MIB + 16,
    )
    assert logged_mib(shard) <= LIMIT_MIB + 16
    assert shard.sql("SELECT count(*) FROM entry") == [(0,)]
    shard.run("cluster", "start", "n3")
    eventually("writes resume", lambda: takes_writes(shard))
    eventually("clean-up goes on", lambda: logged_mib(shard) > LIMIT_MIB + 32)


def test_a_large_rollback_to_a_savepoint_is_refused_without_room(new_shard):
    shard = shard_with_a_log_limit(new_shard)
    shard.kill("n3")
    with connect(shard.conninfo(), autocommit=True) as session:
        session.execute("BEGIN; SAVEPOINT early")
        session.execute(ROWS % 45_000)
        with pytest.raises(psycopg.errors.DiskFull):
            session.execute("ROLLBACK TO early")
        assert session.execute("COMMIT").statusmessage == "ROLLBACK"
    assert logged_mib(shard) <= LIMIT_MIB + 16
    assert shard.sql("SELECT count(*) FROM entry") == [(0,)]


def test_savepoints_outlast_a_refused_write(new_shard):
    shard = shard_with_a_log_limit(new_shard)
    shard.kill("n3")
    with connect(shard.conninfo(), autocommit=True) as session:
        session.execute(f"BEGIN; {ROWS % 1}; SAVEPOINT early")
        with pytest.raises(psycopg.errors.DiskFull):
            session.execute(ROWS % 1_000_000)
        shard.run("cluster", "start", "n3")

        def is_undone():
            try:
                return session.execute("ROLLBACK TO early")
            except psycopg.errors.DiskFull:
                return False

        eventually("there is room to undo it", is_undone)
        session.execute("COMMIT")
    assert shard.sql("SELECT count(*) FROM entry") == [(1,)]


@pytest.mark.parametrize(("part", "was_idle"), [("log", False), ("log", True), ("pages", False)])
def test_a_node_waits_for_a_volume_that_is_not_mounted_yet(lone_node, part, was_idle):
    shard, point = lone_node, lone_node.dir / "n1" / part
    shard.sql("CREATE TABLE entry (id bigserial PRIMARY KEY, note text)")
    shard.run("backup", "create", "--checkpoint-spread", "1ms")
    shard.sql(ROWS % 100)
    shard.run("cluster", "stop", "n1")
    if was_idle:
        begin_log_at_redo(shard.dir / "n1")
    point.rename(shard.dir / "volume")
    point.mkdir()
    shard.run("cluster", "start", "n1", check=False)
    shard.await_state("n1", "unusable")
    assert not list(point.iterdir())
    (shard.dir / "volume").rename(point)
    shard.await_state("n1", "primary")
    assert shard.sql("SELECT count(*) FROM entry") == [(100,)]


@pytest.mark.parametrize("part", ["log", "pages"])
def test_a_node_ends_when_a_volume_hides_its_files(lone_node, part):
    shard, point = lone_node, lone_node.dir / "n1" / part
    shard.sql("CREATE TABLE entry (id bigserial PRIMARY KEY, note text)")
    shard.sql(ROWS % 100)
    point.rename(shard.dir / "hidden")
    point.mkdir(exist_ok=True)
    shard.await_state("n1", "down")
    assert not list(point.iterdir())
    (shard.dir / "hidden").rename(point)
    shard.run("cluster", "start", "n1")
    shard.primary()
    assert shard.sql("SELECT count(*) FROM entry") == [(100,)]


@pytest.mark.parametrize("part", ["log", "pages"])
def test_a_rewind_takes_no_missing_volume_for_damage(steady_shard, part):
    shard, point = steady_shard, steady_shard.dir / "n3" / part
    shard.sql("CREATE TABLE entry (id bigserial PRIMARY KEY, note text)")
    shard.run("backup", "create", "--from", "n3", "--checkpoint-spread", "1ms")
    shard.run("cluster", "stop", "n3")
    point.rename(shard.dir / "volume")
    point.mkdir()
    assert "mount that" in shard.refusal("rewind", "n3")
    point.rmdir()
    (shard.dir / "volume").rename(point)
    shard.run("cluster", "start", "n3")
    shard.await_state("n3", "standby")


@pytest.mark.parametrize("part", ["log", "pages"])
def test_a_node_that_has_lost_a_volume_can_be_resynced(shard, part):
    shard.sql("CREATE TABLE entry (id bigserial PRIMARY KEY, note text)")
    shard.run("backup", "create", "--from", "n3", "--checkpoint-spread", "1ms")
    shard.run("cluster", "stop", "n3")
    shutil.rmtree(shard.dir / "n3" / part)
    shard.run("cluster", "start", "n3", check=False)
    shard.await_state("n3", "unusable")
    shard.run("resync", "n3")
    shard.run("compare")


def test_a_node_whose_folder_is_replaced_ends_and_leaves_the_other_alone(shard):
    shard.sql("CREATE TABLE entry (id bigserial PRIMARY KEY, note text)")
    (shard.dir / "n3").rename(shard.dir / "hidden")
    (shard.dir / "n3").mkdir()
    shard.await_state("n3", "down")
    assert not list((shard.dir / "n3").iterdir())
    shard.run("cluster", "stop", "n3", check=False)  # It may still be ending.
    (shard.dir / "hidden").rename(shard.dir / "n3")
    shard.run("cluster", "start", "n3")
    shard.await_state("n3", "standby")
