"""Temporary tables do not outlive their primary, and unlogged ones do."""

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
