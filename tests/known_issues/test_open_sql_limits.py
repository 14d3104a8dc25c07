"""What fixes to SQL still cost, beside PostgreSQL."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import connect, eventually, running_release, sql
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


@known_issue("0.5.0 writes outdated entries into an index that is marked as rebuilt")
def test_a_rebuilt_index_stays_right_if_the_last_release_leads_again(new_shard):
    def restart():
        shard.run("cluster", "stop", "n1")
        shard.run("cluster", "start", "n1")
        shard.primary()

    def insert(value):
        return state_of(shard.conninfo(), f"INSERT INTO t VALUES ('{value}')")

    with running_release("0.5.0"):
        shard = new_shard().up(standbys=0)
        shard.sql(r"CREATE TABLE t (x text); CREATE UNIQUE INDEX ON t (regexp_replace(x, '\d{02}', '*'))")
    restart()
    eventually("it is rebuilt", lambda: insert("a") is None)
    with running_release("0.5.0"):
        restart()
        assert insert("b11") is None
    restart()
    eventually("it takes writes", lambda: insert("c") is None)
    with shows_the_bug():
        assert insert("b11") == "23505"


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
