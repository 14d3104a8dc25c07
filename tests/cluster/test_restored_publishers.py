"""A publisher that has lost commits is noticed without a new timeline, however far it has written since."""

import os
import signal

import psycopg
import pytest
from harness import connect, eventually, sql
from postgres import running_postgres

from tests.cluster import test_subscription_set_ups
from tests.cluster.test_subscription_set_ups import PLAIN, outcome, subscribe
from tests.cluster.test_subscriptions import await_error, catch_up

FILLER = "SELECT pg_logical_emit_message(true, 'filler', repeat('x', {}))"

source = test_subscription_set_ups.source


def crash(server):
    question = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"
    [(pid,)] = sql(server, question)
    os.kill(pid, signal.SIGKILL)

    def takes_writes():
        try:
            return sql(server, f"{question} AND pid <> {pid} AND NOT pg_is_in_recovery()")
        except psycopg.OperationalError:
            return False

    eventually("it takes writes", takes_writes)


def make_primary_of_same_timeline(copy, folder):
    (folder / "data/standby.signal").unlink()
    crash(copy)
    sql(copy, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")


@pytest.mark.parametrize(("lost", "new"), [(1000, 1), (1000, 0), (0, 1)])
def test_a_publisher_that_starts_from_an_old_disk_stops_it(lone_node, source, folder, lost, new):
    subscribe(lone_node, source, PLAIN, "TABLE t", "WITH (copy_data = false)")
    with running_postgres(folder / "old", "-c wal_level=logical", copy_of=source) as old:
        make_primary_of_same_timeline(old, folder / "old")
        sql(source, FILLER.format(1_000_000))
        sql(source, f"INSERT INTO t SELECT generate_series(1, {lost})")
        assert outcome(lone_node, source) == "caught up"
        sql(old, f"INSERT INTO t SELECT -generate_series(1, {new})")
        sql(old, FILLER.format(4_000_000))
        for statement in (f"CONNECTION '{old}'", "ENABLE"):
            lone_node.sql(f"ALTER SUBSCRIPTION s {statement}")
            await_error(lone_node, "is not the one that was followed")
            eventually(
                "it is disabled", lambda: lone_node.sql("SELECT 1 FROM pg_subscription WHERE NOT subenabled")
            )


@pytest.mark.parametrize("streams_between", [False, True])
@pytest.mark.parametrize("change", ["PUBLICATION other", "(origin = none)"])
def test_it_does_so_under_other_options_too(lone_node, source, folder, change, streams_between):
    sql(source, "CREATE PUBLICATION other FOR ALL TABLES")
    subscribe(lone_node, source, PLAIN, "TABLE t", "WITH (copy_data = false)")
    with running_postgres(folder / "old", "-c wal_level=logical", copy_of=source) as old:
        make_primary_of_same_timeline(old, folder / "old")
        sql(source, f"{FILLER.format(1_000_000)}; INSERT INTO t VALUES (1)")
        assert outcome(lone_node, source) == "caught up"
        sql(old, FILLER.format(4_000_000))
        if streams_between:
            lone_node.sql(f"ALTER SUBSCRIPTION s SET {change}")
            assert outcome(lone_node, source) == "caught up"
        lone_node.sql(f"ALTER SUBSCRIPTION s CONNECTION '{old}'; ALTER SUBSCRIPTION s SET {change}")
        assert "is not the one that was followed" in outcome(lone_node, old)


def test_a_sound_publisher_whose_slot_is_behind_passes_under_other_options(lone_node, source):
    subscribe(lone_node, source, "CREATE TABLE t (id int)", "TABLE t", "WITH (enabled = false)")
    sql(source, "SELECT pg_copy_logical_replication_slot('s', 'behind')")
    for payment in (1, 2):
        sql(source, f"INSERT INTO t VALUES ({payment})")
        lone_node.sql("ALTER SUBSCRIPTION s ENABLE")
        assert outcome(lone_node, source) == "caught up"
    lone_node.sql("ALTER SUBSCRIPTION s DISABLE")
    # That only asks the stream to end. One that still met the drop would leave its error on show.
    eventually("it has ended", lambda: not lone_node.sql("SELECT 1 FROM pg_stat_subscription WHERE pid > 0"))
    eventually("the slot is free", lambda: not sql(source, "SELECT 1 FROM pg_replication_slots WHERE active"))
    sql(source, "CREATE PUBLICATION other FOR ALL TABLES; DROP PUBLICATION feed")
    sql(source, "INSERT INTO t VALUES (3)")
    for change in ("SET (slot_name = 'behind')", "SET PUBLICATION other", "ENABLE"):
        lone_node.sql(f"ALTER SUBSCRIPTION s {change}")
    assert outcome(lone_node, source) == "caught up"
    assert lone_node.sql("TABLE t ORDER BY 1") == [(1,), (2,), (3,)]


@pytest.mark.parametrize("origin", ["any", "none"])
def test_so_does_one_that_loses_what_a_first_copy_has_brought(lone_node, source, folder, origin):
    subscribe(lone_node, source, f"{PLAIN}; CREATE TABLE u (id int)", "ALL TABLES", "WITH (enabled = false)")
    with running_postgres(folder / "old", "-c wal_level=logical", copy_of=source) as old:
        make_primary_of_same_timeline(old, folder / "old")
        sql(source, FILLER.format(1_000_000))
        # So the copy's slot is not ahead of the subscription.
        lone_node.sql("DROP SUBSCRIPTION s")
        lone_node.sql(f"CREATE SUBSCRIPTION s CONNECTION '{source}' PUBLICATION feed WITH (enabled = false)")
        sql(source, "INSERT INTO t VALUES (1)")
        sql(old, FILLER.format(4_000_000))
        with connect(lone_node.conninfo()) as obstacle:
            obstacle.execute("LOCK u")
            lone_node.sql("ALTER SUBSCRIPTION s ENABLE")
            eventually("one table is copied", lambda: lone_node.sql("TABLE t"))
            lone_node.sql(
                f"ALTER SUBSCRIPTION s CONNECTION '{old}'; ALTER SUBSCRIPTION s SET (origin = {origin})"
            )
        await_error(lone_node, "is not the one that was followed")


def test_a_publisher_that_merely_crashes_does_not(lone_node, source):
    subscribe(lone_node, source, "CREATE TABLE t (id int)", "TABLE t")
    for payment in range(3):
        sql(source, f"INSERT INTO t VALUES ({payment})")
        catch_up(lone_node.conninfo(), source)
        crash(source)  # Its slot goes back to where it was last stored.
    catch_up(lone_node.conninfo(), source)
    assert lone_node.sql("SELECT id FROM t ORDER BY 1") == [(0,), (1,), (2,)]


def test_nor_does_a_commit_that_has_no_time(lone_node, source):
    subscribe(lone_node, source, PLAIN, "TABLE t", "WITH (enabled = false)")
    sql(source, "SELECT pg_replication_origin_create('importer')")
    sql(source, "SELECT pg_replication_origin_session_setup('importer'); INSERT INTO t VALUES (1)")
    lone_node.sql("ALTER SUBSCRIPTION s ENABLE")
    assert outcome(lone_node, source) == "caught up"
    assert lone_node.sql("TABLE t") == [(1,)]
