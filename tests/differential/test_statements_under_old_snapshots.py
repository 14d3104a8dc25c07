"""Which DDL since a REPEATABLE READ snapshot makes a statement infer its parameters and columns again."""

import pytest
from harness import connect, sql
from messages import SYNC, Wire, bind, describe, execute, parse, query
from psycopg import errors, pq


def prepare(session, conninfo, meanwhile):
    sql(conninfo, "CREATE TABLE accounts (id int PRIMARY KEY, n int); INSERT INTO accounts VALUES (1, 100)")
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    sql(conninfo, meanwhile)
    assert session.pgconn.prepare(b"balance", b"SELECT n FROM accounts WHERE id = $1").status == 1


def answer(result):
    return result.error_field(pq.DiagnosticField.SQLSTATE) or result.get_value(0, 0)


def described_then_widened(session, conninfo):
    session.pgconn.describe_prepared(b"balance")
    session.execute("COMMIT")
    sql(conninfo, "ALTER TABLE accounts ALTER id TYPE bigint")
    return [answer(session.pgconn.exec_prepared(b"balance", [b"1"])) for _ in range(2)] == [b"100"] * 2


def binary_after_widening(session, conninfo):
    session.execute("COMMIT")
    sql(conninfo, "ALTER TABLE accounts ALTER id TYPE bigint")
    return answer(session.pgconn.exec_prepared(b"balance", [b"\0\0\0\1"], [1])) == b"100"


def describe_is_no_query(session, _):
    session.execute("COMMIT; BEGIN")
    session.pgconn.describe_prepared(b"balance")
    return session.pgconn.exec_(b"SET TRANSACTION ISOLATION LEVEL REPEATABLE READ").status == 1


@pytest.mark.parametrize("use", [described_then_widened, binary_after_widening, describe_is_no_query])
def test_a_statement_prepared_beside_unrelated_ddl_keeps_its_types(lone_node, use):
    conninfo = lone_node.conninfo()
    with connect(conninfo, autocommit=True) as session:
        prepare(session, conninfo, "CREATE TABLE unrelated ()")
        assert use(session, conninfo)


@pytest.mark.parametrize(
    "migration",
    [
        "DROP VIEW shown; ALTER TABLE t ALTER id TYPE bigint; CREATE VIEW shown AS SELECT id FROM t",
        "ALTER VIEW shown RENAME TO old; CREATE VIEW shown AS SELECT id::bigint FROM t",
        "CREATE TABLE first.shown (id bigint); INSERT INTO first.shown VALUES (1)",
    ],
)
def test_a_statement_whose_relation_was_replaced_gets_the_new_types(lone_node, migration):
    lone_node.sql("CREATE TABLE t (id int); INSERT INTO t VALUES (1)")
    lone_node.sql("CREATE VIEW shown AS SELECT id FROM t; CREATE SCHEMA first")
    with connect(lone_node.conninfo(), autocommit=True) as session:
        session.execute("SET search_path = first, public")
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        lone_node.sql(migration)
        assert session.pgconn.prepare(b"count", b"SELECT count(*) FROM shown WHERE id < $1").status == 1
        session.execute("COMMIT")
        assert answer(session.pgconn.exec_prepared(b"count", [b"5000000000"])) == b"1"


def columns_of(result):
    return result.error_field(pq.DiagnosticField.SQLSTATE) or [result.fname(i) for i in range(result.nfields)]


def prepare_beside_a_new_column(session, conninfo):
    sql(conninfo, "CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1)")
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    sql(conninfo, "ALTER TABLE accounts ADD note text")
    assert session.pgconn.prepare(b"parsed", b"SELECT * FROM accounts").status == 1
    session.execute("PREPARE named AS SELECT * FROM accounts; EXECUTE named")


def test_a_statement_prepared_under_an_old_snapshot_outlasts_it(lone_node, postgres):
    for conninfo in (lone_node.conninfo(), postgres):
        with connect(conninfo, autocommit=True) as session:
            prepare_beside_a_new_column(session, conninfo)
            session.execute("COMMIT")
            assert columns_of(session.pgconn.exec_params(b"EXECUTE named", [])) == [b"id", b"note"]
            assert columns_of(session.pgconn.exec_prepared(b"parsed", [])) == [b"id", b"note"]
            sql(conninfo, "ALTER TABLE accounts ADD later text")
            assert columns_of(session.pgconn.exec_prepared(b"parsed", [])) == b"0A000"


@pytest.mark.parametrize(
    ("change", "learning", "using"),
    [
        ("ADD note text", describe("S", "all"), bind("", "all") + execute("")),
        ("RENAME id TO code", describe("S", "all"), bind("", "all") + describe("P", "") + execute("")),
        ("ADD note text", bind("", "all") + describe("P", "") + execute(""), bind("", "all") + execute("")),
    ],
    ids=["describing", "describing a renamed column", "running"],
)
def test_columns_that_a_client_knows_do_not_change_under_it(lone_node, change, learning, using):
    lone_node.sql("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1)")
    with Wire(lone_node.conninfo()) as wire:
        wire.ask(query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"))
        lone_node.sql(f"ALTER TABLE accounts {change}")
        told = dict(wire.ask(parse("all", "SELECT * FROM accounts") + learning + SYNC))
        assert [name for name, _ in told["T"]] == [b"id"]
        wire.ask(query("COMMIT"))
        for _ in range(2):
            later = dict(wire.ask(using + SYNC))
            assert later["E"] == "0A000" and "D" not in later


def test_a_described_statement_gains_a_column(lone_node, postgres):
    for conninfo in (lone_node.conninfo(), postgres):
        with connect(conninfo, autocommit=True) as session:
            prepare_beside_a_new_column(session, conninfo)
            session.pgconn.describe_prepared(b"parsed")
            session.execute("COMMIT")
            assert columns_of(session.pgconn.exec_prepared(b"parsed", [])) == [b"id", b"note"]


def test_a_statement_that_is_described_again_has_the_new_columns(lone_node, postgres):
    for conninfo in (lone_node.conninfo(), postgres):
        with connect(conninfo, autocommit=True) as session:
            prepare(session, conninfo, "ALTER TABLE accounts DROP n, ADD n text DEFAULT 'new'")
            session.pgconn.describe_prepared(b"balance")
            session.execute("COMMIT")
            assert columns_of(session.pgconn.describe_prepared(b"balance")) == [b"n"]
            assert answer(session.pgconn.exec_prepared(b"balance", [b"1"])) == b"new"


def test_a_client_that_asks_for_the_columns_each_time_gets_the_new_ones(lone_node, postgres):
    for conninfo in (lone_node.conninfo(), postgres):
        with connect(conninfo, autocommit=True) as session:
            prepare_beside_a_new_column(session, conninfo)
            assert session.pgconn.exec_prepared(b"parsed", []).status == pq.ExecStatus.TUPLES_OK
            session.execute("COMMIT")
            for _ in range(2):
                assert columns_of(session.pgconn.exec_prepared(b"parsed", [])) == [b"id", b"note"]


@pytest.mark.parametrize(
    "migration",
    ["CREATE TABLE t (id bigint DEFAULT nextval('s'))", "ALTER TABLE t ALTER id SET DEFAULT nextval('s')"],
    ids=["new table", "new default"],
)
def test_a_default_names_the_newest_sequence(lone_node, postgres, migration):
    for conninfo in (lone_node.conninfo(), postgres):
        sql(conninfo, "CREATE SEQUENCE s" + ("; CREATE TABLE t (id bigint)" if "ALTER" in migration else ""))
        with connect(conninfo, autocommit=True) as session:
            session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            sql(conninfo, "ALTER SEQUENCE s RENAME TO retired; CREATE SEQUENCE s START 100")
            try:
                session.execute(f"{migration}; COMMIT")
            except errors.SerializationFailure:
                session.execute(f"ROLLBACK; {migration}")
        assert sql(conninfo, "INSERT INTO t DEFAULT VALUES RETURNING id") == [(100,)]
