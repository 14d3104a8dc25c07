"""Open differences from PostgreSQL in codes, listings and the count of effects."""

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


@known_issue("a type's name is taken for a function only with one argument")
def test_a_type_called_with_a_precision_is_refused_as_unsupported(lone_node):
    with connect(lone_node.conninfo()) as session, pytest.raises(psycopg.Error) as refused:
        session.execute("SELECT timestamptz(now(), 3)")
    assert refused.value.sqlstate in ("42883", "0A000")
    with shows_the_bug():
        assert refused.value.sqlstate == "0A000"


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


@known_issue("a set-returning call runs before the field that it is in is found to be unused")
def test_a_set_in_an_unused_field_adds_no_rows(lone_node, postgres):
    def answer(conninfo):
        sql(conninfo, "CREATE TYPE leg AS (n int, m int); CREATE TYPE posting AS (debit leg, id int)")
        return sql(conninfo, "SELECT ((ROW(ROW(1, generate_series(1, 3)), 2)::posting).debit).n")

    assert answer(postgres) == [(1,)]
    ours = answer(lone_node.conninfo())
    with shows_the_bug():
        assert ours == [(1,)]


@known_issue("a function of a row is not found as its field, nor a field as a function")
@pytest.mark.parametrize(("written", "code"), [("t.twice", "42703"), ("n(t)", "42883")])
def test_a_field_and_a_function_pass_for_each_other_or_are_refused(lone_node, postgres, written, code):
    def state(conninfo):
        sql(
            conninfo,
            "CREATE TABLE t (n int); CREATE FUNCTION twice(t) RETURNS int AS 'SELECT $1.n * 2' LANGUAGE sql",
        )
        try:
            sql(conninfo, f"SELECT {written} FROM t")
        except psycopg.Error as error:
            return error.sqlstate
        return "00000"

    assert state(postgres) == "00000"
    ours = state(lone_node.conninfo())
    assert ours in ("00000", "0A000", code)
    with shows_the_bug():
        assert ours != code
