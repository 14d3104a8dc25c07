"""A subscription applies what PostgreSQL's would, and fires each trigger as often."""

import pytest
from harness import sql
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from relay import Relay
from test_subscriptions import await_error, catch_up, publisher, subscribe  # noqa: F401

KEYLESS = "CREATE TABLE t (v int); ALTER TABLE t REPLICA IDENTITY FULL"
KEYS_ON_LEAVES = """CREATE TABLE t (id int NOT NULL, day int, v int) PARTITION BY LIST (day);
    CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1); CREATE TABLE t2 PARTITION OF t FOR VALUES IN (2);
    ALTER TABLE t1 ADD PRIMARY KEY (id); ALTER TABLE t2 ADD PRIMARY KEY (id);
    ALTER TABLE t REPLICA IDENTITY FULL"""


@pytest.fixture
def source(request):
    return request.getfixturevalue("publisher")


def follow(shard, source, schema):
    subscribe(shard, source, schema)
    catch_up(shard.conninfo(), source)


def apply(shard, source, *transactions):
    for transaction in transactions:
        sql(source, transaction)
    catch_up(shard.conninfo(), source)


def add_trigger(shard, event, body, table="t"):
    shard.sql(f"""CREATE TABLE IF NOT EXISTS posted (v int);
        CREATE OR REPLACE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; END $$;
        CREATE TRIGGER post {event} ON {table} FOR EACH ROW EXECUTE FUNCTION post();
        ALTER TABLE {table} ENABLE REPLICA TRIGGER post""")


def test_a_change_that_is_called_off_does_not_go_on_to_equal_rows(lone_node, source):
    follow(lone_node, source, KEYLESS)
    add_trigger(lone_node, "BEFORE DELETE", "INSERT INTO public.posted VALUES (OLD.v); RETURN NULL")
    apply(lone_node, source, "INSERT INTO t VALUES (5), (5), (5)", "DELETE FROM t")
    assert lone_node.sql("SELECT count(*) FROM posted") == [(3,)]


@pytest.mark.parametrize(("owner", "fees"), [("CURRENT_USER", 2), ("books", 6)])
def test_only_a_superusers_custom_setting_lasts_for_the_transaction(lone_node, source, owner, fees):
    follow(lone_node, source, KEYLESS)
    body = """IF current_setting('ledger.charged', true) IS DISTINCT FROM 'yes' THEN
        INSERT INTO public.posted VALUES (1); END IF;
        PERFORM set_config('ledger.charged', 'yes', true); RETURN NEW"""
    add_trigger(lone_node, "BEFORE INSERT", body)
    lone_node.sql(f"CREATE ROLE books; GRANT ALL ON posted TO books; ALTER TABLE t OWNER TO {owner}")
    apply(lone_node, source, *["INSERT INTO t VALUES (1), (2), (3)"] * 2)
    assert lone_node.sql("SELECT count(*) FROM posted") == [(fees,)]


def test_a_row_is_found_by_its_partitions_key_unless_another_has_it_too(lone_node, source):
    sql(source, "ALTER PUBLICATION feed SET (publish_via_partition_root)")
    follow(lone_node, source, KEYS_ON_LEAVES)
    rows = "INSERT INTO t VALUES (1, 1, 0), (2, 2, 0), (3, 1, 0), (3, 2, 0)"
    apply(lone_node, source, rows, "UPDATE t SET v = 7 WHERE id = 1", "DELETE FROM t WHERE id = 2")
    expected = [(1, 1, 7), (3, 1, 0), (3, 2, 0)]
    assert lone_node.sql("SELECT * FROM t ORDER BY 1, 2") == expected
    sql(source, "UPDATE t SET v = 8 WHERE day = 2")
    await_error(lone_node, "several partitions")
    assert lone_node.sql("SELECT * FROM t ORDER BY 1, 2") == expected


@pytest.mark.parametrize("identity", ["REPLICA IDENTITY FULL", "ADD PRIMARY KEY (amount, at)"])
def test_a_row_is_found_though_its_columns_round_here(lone_node, source, identity):
    follow(
        lone_node, source, f"CREATE TABLE t (amount numeric, at timestamptz, v int); ALTER TABLE t {identity}"
    )
    lone_node.sql("ALTER TABLE t ALTER amount TYPE numeric(9, 2), ALTER at TYPE timestamptz(0)")
    apply(
        lone_node, source, "INSERT INTO t VALUES (1.005, '2027-01-01 10:00:00.25Z', 1)", "UPDATE t SET v = 2"
    )
    assert lone_node.sql("SELECT amount::text, v FROM t") == [("1.01", 2)]


def test_a_truncation_passes_other_triggers_and_a_partitioned_foreign_key(lone_node, source):
    schema = """CREATE TABLE t (id int PRIMARY KEY);
        CREATE TABLE entries (id int PRIMARY KEY REFERENCES t) PARTITION BY RANGE (id);
        CREATE TABLE rest PARTITION OF entries DEFAULT"""
    follow(lone_node, source, schema)
    add_trigger(lone_node, "BEFORE INSERT", "RETURN NEW")
    lone_node.sql("CREATE ROLE books; ALTER TABLE t OWNER TO books")
    apply(lone_node, source, "INSERT INTO t VALUES (1); INSERT INTO entries VALUES (1)", "TRUNCATE t CASCADE")
    assert lone_node.sql("TABLE t UNION ALL TABLE entries") == []


def test_tables_whose_triggers_write_the_same_rows_are_copied(lone_node, source):
    for side in (source, lone_node.conninfo()):
        sql(side, "CREATE TABLE credits (v int); CREATE TABLE debits (v int)")
    sql(source, "INSERT INTO credits VALUES (1), (2); INSERT INTO debits VALUES (2), (1)")
    lone_node.sql("CREATE TABLE balances AS SELECT id, 0 AS total FROM generate_series(1, 2) id")
    body = "UPDATE public.balances SET total = total + 1 WHERE id = NEW.v; PERFORM pg_sleep(0.5); RETURN NEW"
    for table in ("credits", "debits"):
        add_trigger(lone_node, "AFTER INSERT", body, table)
    follow(lone_node, source, "")
    assert lone_node.sql("SELECT total FROM balances") == [(2,), (2,)]
    assert lone_node.sql("SELECT sync_error_count FROM pg_stat_subscription_stats") == [(0,)]


def test_a_first_copy_gives_up_on_a_paused_publisher(lone_node, source):
    for side in (source, lone_node.conninfo()):
        sql(side, KEYLESS)
    given = conninfo_to_dict(source)
    with Relay(given["host"], given["port"], last_words=b"TO STDOUT") as relay:
        way = make_conninfo(source, port=relay.port, keepalives_idle=1, connect_timeout=2, sslmode="disable")
        lone_node.sql(f"CREATE SUBSCRIPTION s CONNECTION '{source}' PUBLICATION feed WITH (enabled = false)")
        lone_node.sql(f"ALTER SUBSCRIPTION s CONNECTION '{way}'; ALTER SUBSCRIPTION s ENABLE")
        await_error(lone_node, "has stopped answering")
