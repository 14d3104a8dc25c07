"""What fixes to SQL still cost, beside PostgreSQL."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import connect, eventually, sql
from known_issues import known_issue, shows_the_bug


def state_of(conninfo, statement):
    with connect(conninfo, autocommit=True) as session:
        try:
            session.execute(statement)
        except psycopg.Error as error:
            assert error.sqlstate
            return error.sqlstate
    return None


@known_issue(
    "so that those of 0.5.0 load, a view may show the column of USING and group by its narrower side"
)
def test_postgres_loads_a_view_that_groups_by_a_side_of_using(lone_node, postgres):
    tables = "CREATE TABLE a (id int); CREATE TABLE b (id numeric)"
    lone_node.sql(f"{tables}; CREATE VIEW v AS SELECT id FROM a JOIN b USING (id) GROUP BY a.id")
    [(definition,)] = lone_node.sql("SELECT pg_get_viewdef('v')")
    sql(postgres, tables)
    state = state_of(postgres, f"CREATE VIEW v AS {definition}")
    assert state in (None, "42803")
    with shows_the_bug():
        assert state is None


@known_issue("a build holds no lock between its two transactions")
def test_a_concurrent_build_outlasts_vacuum_full(lone_node):
    conninfo = lone_node.conninfo()
    sql(conninfo, "CREATE TABLE t AS SELECT 1 AS n")

    def await_waiters(count):
        waiters = "SELECT count(*) FROM pg_locks WHERE NOT granted"
        eventually(f"{count} wait", lambda: sql(conninfo, waiters) == [(count,)])

    def build_beside_vacuum():
        with ThreadPoolExecutor() as pool, connect(conninfo) as holder:
            holder.execute("LOCK t IN SHARE UPDATE EXCLUSIVE MODE")
            build = pool.submit(state_of, conninfo, "CREATE INDEX CONCURRENTLY ON t (n)")
            await_waiters(1)
            pool.submit(state_of, conninfo, "VACUUM FULL t")
            await_waiters(2)
        return build.result()

    states = {build_beside_vacuum() for _ in range(10)}
    assert states <= {None, "40001"}
    with shows_the_bug():
        assert states == {None}


@known_issue("system views show the definitions that a stable function binds with, not those of its snapshot")
def test_a_stable_function_lists_no_table_that_its_statement_has_made(lone_node):
    lone_node.sql("""CREATE FUNCTION make() RETURNS text LANGUAGE plpgsql
            AS $$BEGIN CREATE TABLE made (); RETURN 'made'; END$$;
        CREATE FUNCTION is_listed(name text) RETURNS bool STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN EXISTS (SELECT FROM pg_class WHERE relname = name); END'""")
    rows = lone_node.sql("SELECT is_listed(make())")
    with shows_the_bug():
        assert rows == [(False,)]
