"""A standby's snapshot that has outlived a partition."""

import psycopg
from harness import STEADY, connect, eventually


def outcome(session, query):
    try:
        return session.execute(query).fetchone()[0]
    except psycopg.Error as error:
        return error.sqlstate


def test_a_standbys_old_snapshot_of_a_dropped_partition_can_be_retried(new_shard):
    shard = new_shard().up(standbys=1, settings=[STEADY, "standby_hold_time=1s"])
    shard.sql("""CREATE TABLE ticks (n int);
        CREATE TABLE entries (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE old_entries PARTITION OF entries FOR VALUES FROM (0) TO (5000);
        CREATE TABLE new_entries PARTITION OF entries DEFAULT;
        INSERT INTO entries SELECT generate_series(1, 10000)""")
    shard.await_replay()
    with connect(shard.conninfo("n2"), autocommit=True) as report:
        report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM ticks; SAVEPOINT begun")
        shard.sql("DROP TABLE old_entries")
        seen = []

        def refused_often():
            shard.sql("INSERT INTO ticks VALUES (1)")
            shard.await_replay()
            seen.append(outcome(report, f"SELECT count(*) AS try_{len(seen)} FROM entries WHERE id > 0"))
            report.execute("ROLLBACK TO begun")
            return len(seen) - seen.count(10000) >= 20

        eventually("the snapshot is too old", refused_often)
    assert set(seen) <= {10000, "40001"}
