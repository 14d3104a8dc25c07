"""Open bugs of subscriptions and salvage around changes of schema and publication."""

import json
import os
import signal

import psycopg
from harness import eventually, sql
from known_issues import known_issue, shows_the_bug
from postgres import running_postgres

from tests.cluster import test_subscription_set_ups
from tests.cluster.test_subscription_set_ups import PLAIN, on_both, outcome, subscribe

BY_DAY = """CREATE TABLE t (id int NOT NULL, day int, note text) PARTITION BY LIST (day);
    CREATE TABLE t1 PARTITION OF t (PRIMARY KEY (id)) FOR VALUES IN (1);
    CREATE TABLE rest PARTITION OF t (PRIMARY KEY (id)) DEFAULT;
    ALTER TABLE t REPLICA IDENTITY FULL"""
VIA_ROOT = "ALL TABLES WITH (publish_via_partition_root)"

source = test_subscription_set_ups.source


def subscribe_disabled(shard, source, schema, published):
    subscribe(shard, source, schema, published, "WITH (enabled = false, copy_data = false)")


@known_issue("a backlog is passed over if its table is published under another name by then")
def test_rows_of_a_table_that_is_then_attached_are_not_skipped(lone_node, source):
    subscribe_disabled(lone_node, source, BY_DAY, VIA_ROOT)
    on_both(lone_node, source, "CREATE TABLE t2 (LIKE t1 INCLUDING ALL)")
    sql(source, "INSERT INTO t2 VALUES (1, 2)")
    on_both(lone_node, source, "ALTER TABLE t ATTACH PARTITION t2 FOR VALUES IN (2)")
    lone_node.sql("ALTER SUBSCRIPTION s ENABLE")
    result = outcome(lone_node, source)
    with shows_the_bug():
        assert result != "caught up" or lone_node.sql("SELECT id FROM t") == [(1,)]


@known_issue("a backlog is passed over if its table is published under another name by then")
def test_a_backlog_outlasts_a_change_to_the_parents_name(lone_node, source):
    subscribe_disabled(lone_node, source, BY_DAY, "TABLE t")
    sql(source, "INSERT INTO t VALUES (1, 1)")
    sql(source, "ALTER PUBLICATION feed SET (publish_via_partition_root)")
    lone_node.sql("ALTER SUBSCRIPTION s REFRESH PUBLICATION WITH (copy_data = false)")
    lone_node.sql("ALTER SUBSCRIPTION s ENABLE")
    result = outcome(lone_node, source)
    with shows_the_bug():
        assert result != "caught up" or lone_node.sql("SELECT id FROM t") == [(1,)]


def takes_writes(conninfo):
    try:
        return sql(conninfo, "SELECT pg_is_in_recovery()") == [(False,)]
    except psycopg.OperationalError:
        return False


@known_issue("a publisher that goes back without a new timeline is noticed only while its log is shorter")
def test_a_publisher_that_starts_from_an_old_disk_stops_it(lone_node, source, folder):
    subscribe(lone_node, source, PLAIN, "TABLE t", "WITH (copy_data = false)")
    with running_postgres(folder / "old", "-c wal_level=logical", copy_of=source) as old:
        # A crash without this file makes it a primary of the same timeline.
        (folder / "old/data/standby.signal").unlink()
        [(pid,)] = sql(old, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")
        os.kill(pid, signal.SIGKILL)
        eventually("the copy takes writes", lambda: takes_writes(old))
        sql(old, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
        sql(source, "INSERT INTO t SELECT generate_series(1, 1000)")
        assert outcome(lone_node, source) == "caught up"
        sql(old, "INSERT INTO t VALUES (0)")
        sql(old, "SELECT pg_logical_emit_message(true, 'filler', repeat('x', 4000000))")
        lone_node.sql(f"ALTER SUBSCRIPTION s CONNECTION '{old}'")
        result = outcome(lone_node, old)
    with shows_the_bug():
        assert result != "caught up" or lone_node.sql("TABLE t") == [(0,)]


@known_issue("columns that a partition's identity leaves out are matched as NULL")
def test_a_deletion_does_not_take_a_row_of_another_partition(lone_node, source):
    subscribe(lone_node, source, BY_DAY, VIA_ROOT, "WITH (copy_data = false)")
    sql(source, "INSERT INTO t VALUES (1, 1, 'deleted'), (1, NULL, NULL)")
    sql(source, "DELETE FROM t WHERE day = 1")
    outcome(lone_node, source)
    with shows_the_bug():
        assert (1, None, None) in lone_node.sql("TABLE t")


@known_issue("a partition's key is not tried when an update leaves a large value unchanged")
def test_a_row_with_a_large_value_is_found_by_its_partitions_key(lone_node, source):
    subscribe(lone_node, source, BY_DAY, VIA_ROOT, "WITH (copy_data = false)")
    sql(source, "INSERT INTO t SELECT 1, 5, string_agg(md5(n::text), '') FROM generate_series(1, 500) n")
    sql(source, "UPDATE t SET day = 6")
    result = outcome(lone_node, source)
    with shows_the_bug():
        assert result == "caught up"


def salvage_after(new_shard, schema, *transactions):
    """Gives the shard with the rows of `t` put back, and whether salvage was sure."""
    shard = new_shard().up(standbys=0, settings=["history_window=1h"])
    eventually("the window opens", lambda: shard.status()["history"])
    shard.sql(schema)
    shard.run("restore-point", "before")
    for transaction in transactions:
        shard.sql(transaction)
    done = shard.run("salvage", "t", "--to-name", "before", "--json", check=False)
    shard.sql("".join(table["put_back"] for table in json.loads(done.stdout)["tables"]))
    return shard, done.returncode == 0


@known_issue("salvage follows only the foreign keys of the moment that it reads")
def test_salvage_finds_the_cascade_of_a_younger_foreign_key(new_shard):
    schema = """CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE cards (id int PRIMARY KEY, account int);
        INSERT INTO t VALUES (1); INSERT INTO cards VALUES (7, 1)"""
    link = "ALTER TABLE cards ADD FOREIGN KEY (account) REFERENCES t ON DELETE CASCADE"
    shard, is_sure = salvage_after(new_shard, schema, link, "DELETE FROM t")
    with shows_the_bug():
        assert not is_sure or shard.sql("TABLE cards") == [(7, 1)]


@known_issue("salvage misses renamed labels of an enum inside a composite type")
def test_salvage_notices_renamed_labels_inside_a_composite(new_shard):
    schema = """CREATE TYPE state AS ENUM ('paid', 'cleared'); CREATE TYPE step AS (state state, day int);
        CREATE TABLE t (id int PRIMARY KEY, step step);
        INSERT INTO t VALUES (1, '(paid,1)'), (2, '(paid,1)')"""
    rename = """ALTER TYPE state RENAME VALUE 'paid' TO 'sent';
        ALTER TYPE state RENAME VALUE 'cleared' TO 'paid'"""
    shard, is_sure = salvage_after(new_shard, schema, "DELETE FROM t WHERE id = 1", rename)
    with shows_the_bug():
        assert not is_sure or shard.sql("SELECT DISTINCT step::text FROM t") == [("(sent,1)",)]
