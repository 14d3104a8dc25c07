"""What a standby that lags costs the other nodes, and its own queries."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import STEADY, connect, eventually, position

MIB = 1 << 20
ROWS = "INSERT INTO {} SELECT repeat(md5(n::text), 200) FROM generate_series(1, {}) n"


def restart(shard, name, faults):
    shard.run("cluster", "stop", name)
    shard.run("cluster", "start", name, env={"TIDELINE_FAULTS": faults})
    shard.await_state(name, "standby")


def await_position(shard, name, key, goal):
    eventually(f"{key} of {name} is there", lambda: position(shard.node(name).get(key) or "0/0") >= goal)


def replayed_as_reported(shard, name):
    status = shard.status()
    lag = next(node["lag_bytes"] for node in status["nodes"] if node["name"] == name)
    return 0 if lag is None else position(status["saved_lsn"]) - lag


def test_a_starved_standby_that_nobody_reads_does_not_keep_the_primarys_pages(new_shard):
    shard = new_shard().up(settings=[STEADY, "redo_time=200ms"])
    shard.sql("CREATE TABLE old (note text)")
    shard.sql(ROWS.format("old", 10000))
    shard.await_replay()
    shard.run("cluster", "stop", "n3")
    shard.sql("CREATE TABLE new (note text)")
    goal = position(shard.status()["saved_lsn"])
    # It answers, but learns ever later what is saved.
    shard.run("cluster", "start", "n3", env={"TIDELINE_FAULTS": "stream.tip=sleep:3000"})
    shard.await_state("n3", "standby")
    # The same report says that it serves. Until then it would keep nothing anyway.
    eventually("the primary hears that it has caught up", lambda: replayed_as_reported(shard, "n3") >= goal)
    shard.sql("DROP TABLE old")
    shard.sql(ROWS.format("new", 10000))
    pages = shard.dir / "n1/pages/000000.pages"
    eventually("only one table takes room", lambda: pages.stat().st_blocks * 512 < 120 * MIB)
    shard.kill("n3")  # Or the primary would wait for it as it stops.


@pytest.mark.parametrize("primary", ["stays", "changes"])
def test_a_query_on_a_standby_that_is_far_behind_keeps_its_snapshot(steady_shard, primary):
    shard = steady_shard
    shard.sql("CREATE TABLE pad (id int PRIMARY KEY, body bytea)")
    shard.sql("INSERT INTO pad SELECT generate_series(1, 1000), ''")
    restart(shard, "n3", "replay.batch=sleep:15000@20")
    with connect(shard.conninfo("n1"), autocommit=True) as writer:
        for _ in range(100):
            writer.execute("UPDATE pad SET body = gen_random_bytes(1024)")
        goal = position(shard.status()["saved_lsn"])
        await_position(shard, "n3", "saved_lsn", goal)  # One that hears late promises a first query nothing.
        time.sleep(2)  # A shorter lag would keep its old rows.
    with connect(shard.conninfo("n3"), autocommit=True) as reader, ThreadPoolExecutor() as pool:
        begun = pool.submit(
            reader.execute, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 FROM pad LIMIT 1"
        )
        if primary == "changes":
            shard.run("switchover", "--to", "n2")
        begun.result()
        await_position(shard, "n3", "replayed_lsn", goal)
        assert reader.execute("SELECT sum(length(body)) FROM pad").fetchone() == (1000 * 1024,)
