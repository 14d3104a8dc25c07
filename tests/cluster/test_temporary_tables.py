"""Temporary tables do not outlive their primary, and unlogged ones do."""

import harness
import psycopg
from harness import eventually

TEMPORARY = "SELECT count(*) FROM pg_class WHERE relpersistence = 't'"


def test_a_new_primary_drops_temporary_tables(new_shard):
    shard = new_shard().up()
    session = psycopg.connect(shard.conninfo("n1"), autocommit=True)
    session.execute("CREATE TEMP TABLE brief AS SELECT 1 AS n; CREATE UNLOGGED TABLE kept AS TABLE brief")
    assert shard.sql(TEMPORARY) == [(1,)]
    shard.kill("n1")
    session.close()
    successor = shard.primary(other_than="n1")
    eventually("the table has gone", lambda: shard.sql(TEMPORARY, node=successor) == [(0,)])
    assert shard.sql("TABLE kept", node=successor) == [(1,)]


def test_a_new_primary_keeps_the_table_of_a_session_that_stayed(steady_shard, spawn):
    shard = steady_shard
    shard.run("cluster", "stop", "n2")
    shard.run("cluster", "start", "n2", env={"TIDELINE_FAULTS": "promotion.before_bootstrap=sleep:500"})
    shard.await_state("n2", "standby")
    with psycopg.connect(shard.conninfo("n2"), autocommit=True) as session:
        switchover = spawn("switchover", harness.PROGRAM, "switchover", "--to", "n2", *shard.flags)
        while True:
            ended = switchover.poll() is not None
            try:
                session.execute("CREATE TEMP TABLE mine AS SELECT 1 AS n")
                break
            except psycopg.errors.ReadOnlySqlTransaction:
                assert not ended
        assert switchover.wait(harness.PATIENCE_S) == 0
        # This one is swept after any that the promotion took for abandoned.
        shard.sql("CREATE TEMP TABLE later (n int)", node="n2")
        eventually("the sweep", lambda: shard.sql(f"{TEMPORARY} AND relname = 'later'", node="n2") == [(0,)])
        assert session.execute("TABLE mine").fetchall() == [(1,)]
