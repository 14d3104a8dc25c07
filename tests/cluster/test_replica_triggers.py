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
