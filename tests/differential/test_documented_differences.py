"""Where docs/sql.md says that Tideline differs from PostgreSQL, it differs in just that way."""

import pytest
from harness import connect, sql


def test_pg_locks_shows_that_for_update_locks_its_table_as_a_write_does(lone_node):
    lone_node.sql("CREATE TABLE accounts AS SELECT 1 AS id")
    with connect(lone_node.conninfo()) as session:
        session.execute("SELECT * FROM accounts FOR UPDATE")
        modes = session.execute("SELECT mode FROM pg_locks WHERE relation = 'accounts'::regclass").fetchall()
    assert sorted(modes) == [("AccessShareLock",), ("RowExclusiveLock",)]


def test_a_term_that_both_arms_share_has_its_effects_in_each(lone_node, postgres):
    def draws(conninfo):
        sql(conninfo, "CREATE SEQUENCE ids; CREATE TABLE t AS SELECT generate_series(1, 3) AS n")
        term = "(SELECT nextval('ids')) > 0"
        assert sql(conninfo, f"SELECT count(*) FROM t WHERE ({term} AND n = 1) OR ({term} AND n = 2)") == [
            (2,)
        ]
        return sql(conninfo, "SELECT nextval('ids') - 1")

    assert draws(postgres) == [(1,)]
    assert draws(lone_node.conninfo()) == [(2,)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT one(NULL, generate_series(1, 3))",
        "SELECT n + generate_series(1, 3) FROM (SELECT NULL::int AS n) s",
        "SELECT ROW(1, generate_series(1, 3)) IS NULL",
        "PREPARE p(int) AS SELECT $1 + generate_series(1, 3); EXECUTE p(NULL)",
    ],
)
def test_a_set_that_cannot_change_the_result_still_gives_its_rows(lone_node, postgres, query):
    def count_rows(conninfo):
        with connect(conninfo) as session:
            session.execute("CREATE FUNCTION one(int, int) RETURNS int STRICT LANGUAGE sql AS 'SELECT 1'")
            for statement in query.split(";"):
                cursor = session.execute(statement)
            count = len(cursor.fetchall())
            session.rollback()
        return count

    assert count_rows(postgres) == 1
    assert count_rows(lone_node.conninfo()) == 3
