"""Publications that are made in unusual orders, or for users with few rights."""

import psycopg
import pytest
from harness import eventually, sql
from postgres import running_postgres

PLAIN = "CREATE TABLE t (id int PRIMARY KEY)"


@pytest.fixture
def source(folder):
    with running_postgres(folder / "publisher", "-c wal_level=logical") as conninfo:
        yield conninfo


def outcome(shard, source):
    """Waits until the subscription has caught up, or gives its error."""
    [(end,)] = sql(source, "SELECT pg_logical_emit_message(true, 'mark', '')::text")
    # 55006: the sender of the last stream has yet to give the slot up.
    question = f"""SELECT CASE WHEN latest_end_lsn >= '{end}' THEN 'caught up'
        WHEN last_error !~ '^55006: .*is active for PID' THEN last_error END FROM pg_stat_subscription"""
    return eventually("it catches up or stops", lambda: shard.sql(question)[0][0])


def on_both(shard, source, statements):
    for side in (shard.conninfo(), source):
        sql(side, statements)


def subscribe(shard, source, schema, published, options=""):
    on_both(shard, source, schema)
    sql(source, f"CREATE PUBLICATION feed FOR {published}")
    shard.sql(f"CREATE SUBSCRIPTION s CONNECTION $${source}$$ PUBLICATION feed {options}")


def test_rows_written_before_a_publication_commits_are_not_skipped(lone_node, new_shard):
    other = new_shard("publisher").up(standbys=0).conninfo()
    subscribe(lone_node, other, PLAIN, "TABLE t", "WITH (copy_data = false)")
    assert outcome(lone_node, other) == "caught up"
    lone_node.sql("ALTER SUBSCRIPTION s DISABLE")
    eventually("the slot is free", lambda: not sql(other, "SELECT 1 FROM pg_replication_slots WHERE active"))
    sql(other, "DROP PUBLICATION feed")
    with psycopg.connect(other) as migration:
        migration.execute("CREATE PUBLICATION feed")
        sql(other, "INSERT INTO t VALUES (1)")
        migration.execute("ALTER PUBLICATION feed ADD TABLE t")
    lone_node.sql("ALTER SUBSCRIPTION s ENABLE")
    result = outcome(lone_node, other)
    assert result != "caught up" or lone_node.sql("SELECT id FROM t") == [(1,)]


def test_a_slot_may_be_older_than_its_publication_if_no_row_was_written(lone_node, new_shard):
    other = new_shard("publisher").up(standbys=0).conninfo()
    sql(other, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    subscribe(lone_node, other, PLAIN, "TABLE t", "WITH (create_slot = false)")
    result = outcome(lone_node, other)
    assert result == "caught up"


def test_a_first_copy_needs_rights_only_to_the_published_columns(lone_node, source):
    on_both(lone_node, source, "CREATE TABLE t (id int PRIMARY KEY, card text)")
    mover = "CREATE USER mover REPLICATION PASSWORD 'mover'; GRANT SELECT (id) ON t TO mover"
    sql(source, f"{mover}; INSERT INTO t VALUES (1, 'secret'); CREATE PUBLICATION feed FOR TABLE t (id)")
    lone_node.sql(f"CREATE SUBSCRIPTION s CONNECTION '{source} user=mover password=mover' PUBLICATION feed")
    result = outcome(lone_node, source)
    assert result == "caught up"


def test_a_first_copy_needs_only_two_connections_for_replication(lone_node, folder):
    with running_postgres(folder / "publisher", "-c wal_level=logical -c max_wal_senders=2") as source:
        subscribe(lone_node, source, PLAIN, "TABLE t", "WITH (enabled = false)")
        sql(source, "INSERT INTO t VALUES (1)")
        lone_node.sql("ALTER SUBSCRIPTION s ENABLE")
        eventually("the table is copied", lambda: lone_node.sql("TABLE t") == [(1,)])
