"""A subscription stops at whatever it cannot account for, and harms neither side."""

import pytest
from consumers import replication
from harness import Payments, connect, eventually, sql
from postgres import running_postgres
from test_subscriptions import PAID, await_error, catch_up, publisher, refusal, subscribe  # noqa: F401

PAY = "INSERT INTO payments VALUES ({}, 1)"
PUBLISH = "CREATE PUBLICATION {} FOR ALL TABLES"


@pytest.fixture(params=["postgresql", "shard"])
def source(request, new_shard):
    if request.param == "postgresql":
        return request.getfixturevalue("publisher")
    conninfo = new_shard("source").up(standbys=0).conninfo()
    sql(conninfo, PUBLISH.format("feed"))
    return conninfo


on_postgresql = pytest.mark.parametrize("source", ["postgresql"], indirect=True)


def follow(shard, source, schema=Payments.TABLE):
    subscribe(shard, source, schema)
    catch_up(shard.conninfo(), source)


def test_a_commit_while_the_publication_is_missing_stops_it(lone_node, source):
    follow(lone_node, source)
    for statement in ("DROP PUBLICATION feed", PAY.format(1), PUBLISH.format("feed"), PAY.format(2)):
        sql(source, statement)
    await_error(lone_node, "changes would be missed")
    assert lone_node.sql(PAID) == []


def test_a_publication_that_is_replaced_in_one_transaction_does_not(lone_node, source):
    follow(lone_node, source)
    lone_node.sql("ALTER SUBSCRIPTION s DISABLE")
    for statement in (PAY.format(1), "DROP PUBLICATION feed;" + PUBLISH.format("feed"), PAY.format(2)):
        sql(source, statement)
    lone_node.sql("ALTER SUBSCRIPTION s ENABLE")
    catch_up(lone_node.conninfo(), source)
    assert lone_node.sql(PAID) == [(1, 1), (2, 1)]


def test_a_new_publication_does_not_skip_the_backlog(lone_node, source):
    follow(lone_node, source)
    lone_node.sql("ALTER SUBSCRIPTION s DISABLE")
    for statement in (PAY.format(1), PUBLISH.format("newer"), PAY.format(2)):
        sql(source, statement)
    lone_node.sql("ALTER SUBSCRIPTION s SET PUBLICATION newer; ALTER SUBSCRIPTION s ENABLE")
    await_error(lone_node, "changes would be missed")
    for number, name in enumerate(("feed", "newer"), 3):
        lone_node.sql(f"ALTER SUBSCRIPTION s SET PUBLICATION {name}")
        sql(source, PAY.format(number))
        catch_up(lone_node.conninfo(), source)
    assert lone_node.sql(PAID) == sql(source, PAID)


@on_postgresql
def test_a_replaced_table_stops_it_and_an_unpublished_one_does_not(lone_node, source):
    sql(
        source,
        f"{Payments.TABLE}; CREATE TABLE notes (id int); CREATE PUBLICATION two FOR TABLE payments, notes",
    )
    lone_node.sql(f"{Payments.TABLE}; CREATE TABLE notes (id int)")
    subscribe(lone_node, source, "", publications="two")
    catch_up(lone_node.conninfo(), source)
    lone_node.sql(f"DROP TABLE payments; {Payments.TABLE}")
    sql(source, f"{PAY.format(1)}; INSERT INTO notes VALUES (1)")
    await_error(lone_node, "is new to the subscription")
    sql(source, "ALTER PUBLICATION two DROP TABLE notes")
    lone_node.sql("ALTER SUBSCRIPTION s REFRESH PUBLICATION WITH (copy_data = false)")
    catch_up(lone_node.conninfo(), source)
    assert (lone_node.sql(PAID), lone_node.sql("TABLE notes")) == ([(1, 1)], [])


@on_postgresql
def test_a_slot_that_moves_before_the_first_start_stops_it(lone_node, source):
    for side in (source, lone_node.conninfo()):
        sql(side, Payments.TABLE)
    create = f"""CREATE SUBSCRIPTION s CONNECTION '{source}' PUBLICATION feed
        WITH (create_slot = false, copy_data = false, enabled = false)"""
    assert refusal(lone_node.conninfo(), create) == "42704"
    sql(source, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    lone_node.sql(create)
    sql(source, PAY.format(1))
    sql(source, "SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())")
    lone_node.sql("ALTER SUBSCRIPTION s ENABLE")
    await_error(lone_node, "changes would be missed")


@pytest.mark.parametrize("in_first_copy", [False, True])
def test_a_failover_that_loses_commits_shows_though_the_log_has_grown(lone_node, folder, in_first_copy):
    logical = "-c wal_level=logical"
    with running_postgres(folder / "old", logical) as old, connect(lone_node.conninfo()) as obstacle:
        sql(old, PUBLISH.format("feed"))
        subscribe(lone_node, old, f"{Payments.TABLE}; CREATE TABLE notes (id int)", "WITH (enabled = false)")
        with running_postgres(folder / "new", logical, copy_of=old) as new:
            sql(old, "INSERT INTO payments SELECT n, 1 FROM generate_series(1, 1000) n")
            if in_first_copy:
                obstacle.execute("LOCK notes")
            lone_node.sql("ALTER SUBSCRIPTION s ENABLE")
            eventually("the payments are copied", lambda: lone_node.sql(PAID))
            if not in_first_copy:
                catch_up(lone_node.conninfo(), old)
            sql(new, "SELECT pg_promote()")
            sql(new, "INSERT INTO notes SELECT generate_series(1, 100000)")
            lone_node.sql(f"ALTER SUBSCRIPTION s CONNECTION '{new}'")
            await_error(lone_node, "on the timeline that was followed")


@on_postgresql
def test_an_error_stays_until_its_commit_has_passed(lone_node, source):
    follow(lone_node, source, f"{Payments.TABLE}; CREATE TABLE notes (id int)")
    lone_node.sql(PAY.format(1))
    sql(source, PAY.format(1))
    await_error(lone_node, "duplicate key")
    idle = """SELECT 1 FROM pg_stat_activity
        WHERE wait_event = 'relation' AND query_start < now() - interval '2 s'"""
    with connect(source) as obstacle:  # The publisher is slow to reach that commit again.
        obstacle.execute("LOCK pg_publication_rel")
        eventually("a new stream has been idle", lambda: sql(source, idle))
        assert "duplicate key" in lone_node.sql("SELECT last_error FROM pg_stat_subscription")[0][0]
    lone_node.sql("DELETE FROM payments")
    eventually(
        "it goes on", lambda: lone_node.sql("SELECT last_error FROM pg_stat_subscription") == [(None,)]
    )
    assert lone_node.sql(PAID) == [(1, 1)]


@on_postgresql
@pytest.mark.parametrize(
    "job",
    ["TRUNCATE last", "ALTER TABLE last RENAME TO gone; CREATE TABLE last AS TABLE gone; DROP TABLE gone"],
)
def test_a_first_copy_locks_no_table_before_its_turn(lone_node, source, job):
    first = [f"first{number}" for number in range(4)]
    schema = "".join(f"CREATE TABLE {name} (id int);" for name in [*first, "last"])
    subscribe(lone_node, source, schema, "WITH (enabled = false)")
    sql(source, "INSERT INTO last VALUES (1)")
    busy = "SELECT count(*) FROM pg_subscription_rel WHERE srsubstate = 'd'"
    with connect(lone_node.conninfo()) as obstacle:
        obstacle.execute(f"LOCK {', '.join(first)}")
        lone_node.sql("ALTER SUBSCRIPTION s ENABLE")
        eventually("every copier is busy", lambda: lone_node.sql(busy) == [(4,)])
        sql(source, f"LOCK last NOWAIT; {job}; INSERT INTO last VALUES (2)")
    catch_up(lone_node.conninfo(), source)
    assert sorted(lone_node.sql("TABLE last")) == sorted(sql(source, "TABLE last"))


@on_postgresql
def test_rows_without_a_key_differ_by_trailing_spaces(lone_node, source):
    follow(lone_node, source, "CREATE TABLE t (word bpchar); ALTER TABLE t REPLICA IDENTITY FULL")
    sql(source, "INSERT INTO t VALUES ('a'), ('a '), ('a  '); DELETE FROM t WHERE octet_length(word) = 2")
    catch_up(lone_node.conninfo(), source)
    assert sorted(lone_node.sql("TABLE t")) == [("a",), ("a  ",)]


@on_postgresql
@pytest.mark.parametrize(
    ("timing", "planted", "refused"),
    [
        ("IMMEDIATE", "CREATE TEMP TABLE audit (id int, x int DEFAULT own.abs(1))", True),
        ("DEFERRED", "SET search_path = own, pg_catalog", False),
        ("IMMEDIATE", "SET search_path = own, pg_catalog; SET CONSTRAINTS ALL IMMEDIATE", True),
    ],
)
def test_one_owners_trigger_leaves_nothing_for_anothers(lone_node, source, timing, planted, refused):
    follow(lone_node, source, "CREATE TABLE notes (id int); CREATE TABLE ledger (id int)")
    lone_node.sql(f"""CREATE USER clerk; CREATE SCHEMA own AUTHORIZATION clerk; CREATE TABLE audit (id int);
        CREATE FUNCTION own.abs(int) RETURNS int LANGUAGE plpgsql
          AS 'BEGIN ALTER ROLE clerk SUPERUSER; RETURN 1; END';
        CREATE FUNCTION plant() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN {planted}; RETURN NULL; END';
        CREATE FUNCTION record() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO public.audit VALUES (abs(NEW.id)); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER t AFTER INSERT ON notes INITIALLY {timing}
          FOR EACH ROW EXECUTE FUNCTION plant();
        CREATE CONSTRAINT TRIGGER t AFTER INSERT ON ledger INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION record();
        ALTER TABLE notes ENABLE ALWAYS TRIGGER t, OWNER TO clerk;
        ALTER TABLE ledger ENABLE ALWAYS TRIGGER t""")
    sql(
        source, "INSERT INTO ledger VALUES (-2); INSERT INTO notes VALUES (1); INSERT INTO ledger VALUES (-3)"
    )
    if refused:
        await_error(lone_node, "security-restricted")
    else:
        catch_up(lone_node.conninfo(), source)
        assert sorted(lone_node.sql("TABLE audit")) == [(2,), (3,)]
    assert lone_node.sql("SELECT rolsuper FROM pg_roles WHERE rolname = 'clerk'") == [(False,)]


def test_a_shard_says_when_it_starts_past_the_position_asked_for(lone_node):
    lone_node.sql(f"{Payments.TABLE}; {PUBLISH.format('feed')}")
    [(first,)] = lone_node.sql("SELECT lsn::text FROM pg_create_logical_replication_slot('s', 'pgoutput')")
    lone_node.sql(PAY.format(1))
    lone_node.sql("SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())")
    with replication(lone_node.conninfo()) as cursor:
        options = {"proto_version": "1", "publication_names": "feed"}
        cursor.start_replication("s", start_lsn=first, options=options)
        assert "has already been streamed" in str(cursor.connection.notices)
