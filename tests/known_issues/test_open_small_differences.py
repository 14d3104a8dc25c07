"""Open differences from PostgreSQL in listings, and in the count of effects and of rows."""

import psycopg
import pytest
from harness import connect, sql
from known_issues import known_issue, shows_the_bug


@known_issue("a lock of rows takes the table's lock as a write does")
def test_pg_locks_shows_the_mode_of_for_update(lone_node):
    lone_node.sql("CREATE TABLE accounts AS SELECT 1 AS id")
    with connect(lone_node.conninfo()) as session:
        session.execute("SELECT * FROM accounts FOR UPDATE")
        modes = session.execute("SELECT mode FROM pg_locks WHERE relation = 'accounts'::regclass").fetchall()
    assert modes
    with shows_the_bug():
        assert modes == [("RowShareLock",)]


@known_issue("a term that all arms of an OR share is evaluated in each")
def test_a_term_that_both_arms_share_has_its_effects_once(lone_node, postgres):
    def draws(conninfo):
        sql(conninfo, "CREATE SEQUENCE ids; CREATE TABLE t AS SELECT generate_series(1, 3) AS n")
        term = "(SELECT nextval('ids')) > 0"
        assert sql(conninfo, f"SELECT count(*) FROM t WHERE ({term} AND n = 1) OR ({term} AND n = 2)") == [
            (2,)
        ]
        return sql(conninfo, "SELECT nextval('ids') - 1")

    assert draws(postgres) == [(1,)]
    ours = draws(lone_node.conninfo())
    with shows_the_bug():
        assert ours == [(1,)]


@known_issue("PostgreSQL folds more expressions away, and with them a set-returning call inside")
@pytest.mark.parametrize(
    "query",
    [
        "SELECT one(NULL, generate_series(1, 3))",
        "SELECT n + generate_series(1, 3) FROM (SELECT NULL::int AS n) s",
        "SELECT ROW(1, generate_series(1, 3)) IS NULL",
        "PREPARE p(int) AS SELECT $1 + generate_series(1, 3); EXECUTE p(NULL)",
    ],
)
def test_a_set_that_cannot_change_the_result_adds_no_rows(lone_node, postgres, query):
    def count_rows(conninfo):
        with connect(conninfo) as session:
            session.execute("CREATE FUNCTION one(int, int) RETURNS int STRICT LANGUAGE sql AS 'SELECT 1'")
            for statement in query.split(";"):
                cursor = session.execute(statement)
            count = len(cursor.fetchall())
            session.rollback()
        return count

    assert count_rows(postgres) == 1
    ours = count_rows(lone_node.conninfo())
    assert ours in (1, 3)
    with shows_the_bug():
        assert ours == 1


@known_issue("a few rare forms are accepted, or refused, otherwise than in PostgreSQL")
@pytest.mark.parametrize(
    "statement",
    [
        "SELECT generate_series(1, 3) > 1 AND true",
        'CREATE FUNCTION "numeric"(text, text) RETURNS int LANGUAGE sql AS $$SELECT 5$$; SELECT "numeric"(1)',
        "CREATE TABLE t (n int); CREATE INDEX ON t (n(t))",
    ],
)
def test_a_rare_form_ends_as_in_postgresql_or_as_unsupported(lone_node, postgres, statement):
    def outcome(conninfo):
        try:
            sql(conninfo, statement)
        except psycopg.Error as error:
            return error.sqlstate
        return "00000"

    theirs, ours = outcome(postgres), outcome(lone_node.conninfo())
    with shows_the_bug():
        assert ours in (theirs, "0A000")
