"""What a replica's triggers do does not stop a commit that the publisher has made."""

import psycopg
import pytest
from harness import connect, eventually, sql
from test_subscription_set_ups import PLAIN, outcome, subscribe

from tests.cluster import test_subscription_set_ups

source = test_subscription_set_ups.source


def add_deferred_trigger(shard, table, body):
    shard.sql(f"""CREATE FUNCTION on_{table}() RETURNS trigger LANGUAGE plpgsql
            AS $$ BEGIN {body}; RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER later AFTER INSERT ON {table} INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION on_{table}();
        ALTER TABLE {table} ENABLE REPLICA TRIGGER later""")


def test_a_truncation_first_fires_the_deferred_triggers_of_its_own_tables(lone_node, source):
    subscribe(lone_node, source, f"{PLAIN}; CREATE TABLE u (id int)", "ALL TABLES", "WITH (copy_data = off)")
    lone_node.sql("CREATE TABLE seen (id int, total bigint)")
    for table in "tu":
        add_deferred_trigger(lone_node, table, "INSERT INTO public.seen SELECT NEW.id, sum(id) FROM public.t")
    steps = [
        "INSERT INTO u VALUES (0)",
        "INSERT INTO t VALUES (1)",
        "TRUNCATE t",
        "INSERT INTO t VALUES (2), (3)",
    ]
    sql(source, ";".join(steps))
    assert outcome(lone_node, source) == "caught up"
    assert lone_node.sql("TABLE seen ORDER BY 1") == [(0, 5), (1, 1), (2, 5), (3, 5)]


@pytest.fixture
def small_subscriber(new_shard, source):
    shard = new_shard().up(standbys=0, settings=["query_memory=64MiB"])
    subscribe(shard, source, f"{PLAIN}; CREATE TABLE u (id int)", "ALL TABLES", "WITH (copy_data = off)")
    return shard


@pytest.mark.parametrize("owner", ["CURRENT_USER", "books"])
def test_a_setting_for_each_row_needs_no_memory(small_subscriber, source, owner):
    for table in "tu":
        add_deferred_trigger(
            small_subscriber, table, "PERFORM set_config('a.b', repeat('x', 5000) || NEW.id, true)"
        )
    small_subscriber.sql(f"CREATE ROLE books; ALTER TABLE t OWNER TO {owner}")
    sql(source, "INSERT INTO u VALUES (0); INSERT INTO t SELECT generate_series(1, 10000)")
    assert outcome(small_subscriber, source) == "caught up"


def test_too_many_notifications_close_the_listeners(small_subscriber, source):
    add_deferred_trigger(small_subscriber, "t", "PERFORM pg_notify('paid', repeat('x', 5000) || NEW.id)")
    with connect(small_subscriber.conninfo(), autocommit=True) as listener:
        listener.execute("LISTEN paid")
        sql(source, "INSERT INTO t SELECT generate_series(1, 10000)")
        assert outcome(small_subscriber, source) == "caught up"
        alive = f"SELECT 1 FROM pg_stat_activity WHERE pid = {listener.info.backend_pid}"
        eventually("the listener is closed", lambda: not small_subscriber.sql(alive))
        with pytest.raises(psycopg.OperationalError):
            listener.execute("SELECT")


@pytest.mark.parametrize(
    ("event", "body", "key", "rows"),
    [
        ("DELETE", "RETURN NULL", 12, [(1, 5), (12, 7)]),
        ("INSERT OR UPDATE", "NEW.amount := NEW.amount * 100; RETURN NEW", 12, [(12, 700)]),
        ("UPDATE OF note", "NEW.amount := -1; RETURN NEW", 1, [(1, 7)]),
    ],
    ids=["kept", "converted", "unchanged"],
)
def test_an_update_fires_the_triggers_that_postgresql_would(lone_node, source, event, body, key, rows):
    table = "CREATE TABLE t (id int PRIMARY KEY, amount int, note text)"
    sql(source, table)
    lone_node.sql(f"""{table} PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10); CREATE TABLE rest PARTITION OF t DEFAULT;
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; END $$;
        CREATE TRIGGER f BEFORE {event} ON t FOR EACH ROW EXECUTE FUNCTION f();
        ALTER TABLE t ENABLE REPLICA TRIGGER f""")
    subscribe(lone_node, source, "SELECT", "TABLE t", "WITH (copy_data = off)")
    sql(source, "INSERT INTO t SELECT 1, 5, string_agg(md5(n::text), '') FROM generate_series(1, 500) n")
    sql(source, f"UPDATE t SET id = {key}, amount = 7")
    assert outcome(lone_node, source) == "caught up"
    assert lone_node.sql("SELECT id, amount FROM t ORDER BY 1") == rows
