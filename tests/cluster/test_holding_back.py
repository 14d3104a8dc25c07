"""What a node must not do yet: delete log, serve, or count on a standby."""

import contextlib
import time

import psycopg
import pytest
from harness import Payments, eventually, position

FILL = "INSERT INTO receipts SELECT gen_random_bytes(1000) FROM generate_series(1, 30000)"


def restart(shard, name, faults):
    shard.run("cluster", "stop", name)
    shard.run("cluster", "start", name, env={"TIDELINE_FAULTS": faults})


@pytest.mark.parametrize("absent", ["the repository", "a member"])
def test_a_standby_keeps_the_log_that_someone_absent_needs_through_a_crash(new_shard, absent):
    shard = new_shard().up(settings=["redo_time=200ms"])
    shard.sql("CREATE TABLE receipts (body bytea)")
    shard.await_archive()
    if absent == "a member":
        shard.kill("n3")
    else:
        (shard.dir / "repo").rename(shard.dir / "away")
    needed = position(shard.status()["saved_lsn"])
    shard.sql(FILL)

    def start():
        return position(shard.node("n2")["log"]["start_lsn"])

    for _ in range(2):
        time.sleep(2)  # Several checkpoints, after which it would be deleted.
        assert start() <= needed
        shard.kill("n2")
        shard.run("cluster", "start", "n2")
        shard.await_state("n2", "standby")

    if absent == "a member":
        shard.run("cluster", "start", "n3")
    else:
        (shard.dir / "away").rename(shard.dir / "repo")
    eventually("the log is deleted", lambda: start() > needed)


def test_a_restarted_standby_serves_nothing_older_than_it_has_shown(new_shard):
    shard = new_shard().up(settings=["redo_time=1h"])
    shard.sql(Payments.TABLE)
    shard.run("backup", "create", "--checkpoint-spread", "1ms")
    shard.sql("INSERT INTO payments VALUES (1, 5)")
    conninfo = shard.conninfo("n2")
    shard.kill("n2")
    shard.sql("CREATE TABLE receipts (body bytea)")
    shard.sql(FILL)
    shard.sql("INSERT INTO payments VALUES (2, 5)")
    shard.run("cluster", "start", "n2", env={"TIDELINE_FAULTS": "replay.batch=sleep:300"})

    def first_answer():
        try:
            with psycopg.connect(conninfo) as connection:
                return connection.execute("SELECT count(*) FROM payments").fetchall()
        except psycopg.OperationalError:
            return None

    assert eventually("n2 answers", first_answer) == [(2,)]


def test_a_new_sync_set_is_recorded_only_once_it_holds_all_that_is_saved(new_shard):
    shard = new_shard().up(standbys=3, settings=["failover_timeout=40s"])
    shard.sql(Payments.TABLE)
    old = eventually("two sync standbys", lambda: len(names := shard.status()["sync_set"]) == 2 and names)
    [slow] = {"n2", "n3", "n4"} - set(old)
    restart(shard, slow, "log.sync=sleep:2000")
    shard.await_state(slow, "standby")

    shard.sql("INSERT INTO payments VALUES (1, 5)")
    saved = position(shard.status()["saved_lsn"])
    shard.kill(*old)
    eventually("the set is replaced", lambda: shard.status()["sync_set"] == [slow])
    assert position(shard.node(slow)["flushed_lsn"]) >= saved


def answer_unless_damaged(shard, node):
    """In a list, so that an empty answer counts as one."""
    with contextlib.suppress(psycopg.errors.DataCorrupted):
        return [shard.sql("SELECT * FROM payments", node=node)]
    return None


def test_a_node_whose_first_pages_read_as_zeros_does_not_empty_the_shard(shard):
    shard.sql(Payments.TABLE)
    shard.sql("INSERT INTO payments VALUES (1, 5)")
    shard.run("backup", "create", "--checkpoint-spread", "1ms")
    shard.run("pause")
    shard.kill("n1")
    with open(shard.dir / "n1/pages/000000.pages", "r+b") as pages:
        pages.write(bytes(32 * 8192))
    shard.run("cluster", "start", "n1")

    # Under `pause` nobody else takes over, so n1 fetches the pages that it needs to lead, unless its replay
    # meets one first.
    eventually("n1 leads or gives up", lambda: shard.node("n1")["state"] in ("primary", "unusable"))
    if shard.node("n1")["state"] == "primary":
        assert "pages.mending" in (shard.dir / "n1.log").read_text()
        assert eventually("n1 has the pages", lambda: answer_unless_damaged(shard, "n1")) == [[(1, 5)]]
        shard.await_replay()
        shard.kill("n1")
    shard.run("resume")
    shard.primary(other_than="n1")
    assert shard.sql("SELECT * FROM payments") == [(1, 5)]
