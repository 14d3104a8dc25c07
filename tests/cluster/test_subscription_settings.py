"""Ordinary settings and states of PostgreSQL that a subscription must not take for a failure."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import connect, eventually, sql
from postgres import running_postgres

from tests.cluster.test_subscription_set_ups import PLAIN, on_both, outcome, subscribe

LOGICAL = "-c wal_level=logical"


def test_it_waits_while_the_publisher_waits_for_its_standby(lone_node, folder):
    def await_standby(slot):
        sql(source, f"ALTER SYSTEM SET synchronized_standby_slots = '{slot}'")
        sql(source, "SELECT pg_reload_conf()")

    def warnings():
        return (folder / "publisher/server.txt").read_text().count("does not have active_pid")

    with running_postgres(folder / "publisher", LOGICAL) as source:
        sql(source, "SELECT pg_create_physical_replication_slot('spare', true)")
        subscribe(lone_node, source, PLAIN, "TABLE t", "WITH (failover, disable_on_error)")
        assert outcome(lone_node, source) == "caught up"
        await_standby("spare")
        eventually(
            "it warns", lambda: sql(source, "SELECT pg_logical_emit_message(true, '', '')") and warnings()
        )
        sql(source, "INSERT INTO t VALUES (1)")
        await_standby("")
        assert outcome(lone_node, source) == "caught up"
    assert lone_node.sql("TABLE t") == [(1,)]


def test_a_first_copy_keeps_its_slot_in_use(lone_node, folder):
    idle_since = "SELECT inactive_since FROM pg_replication_slots WHERE slot_name = 's' AND NOT active"
    with running_postgres(folder / "publisher", f"{LOGICAL} -c idle_replication_slot_timeout=4s") as source:
        subscribe(lone_node, source, PLAIN, "TABLE t", "WITH (enabled = false)")
        with connect(lone_node.conninfo()) as obstacle:
            obstacle.execute("LOCK t")
            lone_node.sql("ALTER SUBSCRIPTION s ENABLE")
            eventually(
                "it copies", lambda: lone_node.sql("SELECT 1 FROM pg_subscription_rel WHERE srsubstate = 'd'")
            )
            [(began,)] = sql(source, "SELECT now()")
            eventually("it is used", lambda: sql(source, f"{idle_since} AND inactive_since > %s", [began]))
        sql(source, "INSERT INTO t VALUES (1)")
        assert outcome(lone_node, source) == "caught up"
    assert lone_node.sql("TABLE t") == [(1,)]


def test_a_partition_whose_detach_is_pending_is_not_copied(lone_node, folder):
    tables = """CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE stays PARTITION OF t FOR VALUES IN (1);
        CREATE TABLE leaves PARTITION OF t FOR VALUES IN (2)"""
    with running_postgres(folder / "publisher", LOGICAL) as source:
        on_both(lone_node, source, tables)
        sql(source, "INSERT INTO t VALUES (1), (2)")
        with (
            connect(source) as reader,
            connect(source, autocommit=True) as mover,
            ThreadPoolExecutor(1) as pool,
        ):
            reader.execute("TABLE t")
            detach = pool.submit(mover.execute, "ALTER TABLE t DETACH PARTITION leaves CONCURRENTLY")
            eventually(
                "it is pending", lambda: sql(source, "SELECT 1 FROM pg_inherits WHERE inhdetachpending")
            )
            mover.cancel()
            with pytest.raises(psycopg.errors.QueryCanceled):
                detach.result()
        subscribe(lone_node, source, "SELECT", "TABLE t WITH (publish_via_partition_root)")
        assert outcome(lone_node, source) == "caught up"
    assert lone_node.sql("TABLE t") == [(1,)]
