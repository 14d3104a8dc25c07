"""Which DDL since a REPEATABLE READ snapshot makes a statement infer its parameters again."""

import pytest
from harness import connect, sql
from psycopg import pq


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
