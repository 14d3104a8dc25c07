"""A node that was away for long."""

import time

import psycopg
import pytest
from harness import STEADY, eventually, position

MIB = 1 << 20


@pytest.mark.parametrize("updates, event", [(400, "follow.copied_pages"), (1000, "gap.closed")])
def test_a_long_absence_is_made_up_by_copying_changed_pages(new_shard, updates, event):
    """Past 128 MiB of missed log, the node serves before it copies."""
    shard = new_shard()
    shard.up(settings=[STEADY, "redo_distance=8MiB"])
    shard.sql("CREATE TABLE receipts (id bigint PRIMARY KEY, body bytea NOT NULL)")
    shard.sql("INSERT INTO receipts SELECT n, '' FROM generate_series(1, 100) AS n")
    shard.await_replay()
    shard.kill("n3")
    time.sleep(2)  # For a second, the lost standby's last report keeps old versions from being reused.
    with psycopg.connect(shard.conninfo(), autocommit=True) as connection:
        for _ in range(updates):
            connection.execute("UPDATE receipts SET body = gen_random_bytes(1024)")
    shard.await_archive()
    shard.await_only_one_behind("n3")

    shard.run("cluster", "start", "n3")
    shard.run("status", "--wait", "60s")
    eventually(f"n3 logs {event}", lambda: f"event={event}" in (shard.dir / "n3.log").read_text())
    rejoin = shard.node("n3")["last_rejoin"]
    assert rejoin["method"] == "replay" and 0 < rejoin["bytes_copied"] < updates * 100_000
    shard.await_replay()
    contents = "SELECT * FROM receipts ORDER BY id"
    assert shard.sql(contents, node="n3") == shard.sql(contents)
    shard.run("compare")


def test_a_returning_node_stays_within_redo_distance(new_shard):
    shard = new_shard().up(settings=[STEADY, "redo_distance=4MiB"])
    rows = "INSERT INTO notes SELECT repeat(md5(n::text), 200) FROM generate_series(1, %s) n"
    shard.sql("CREATE TABLE notes (note text)")
    shard.sql(rows, [6000])  # More than it will miss, so that it replays and copies no pages.
    shard.await_replay()
    shard.run("cluster", "stop", "n3")
    shard.sql(rows, [4000])
    goal, distances = position(shard.status()["saved_lsn"]), [0]
    shard.run("cluster", "start", "n3")

    def caught_up():
        node = shard.node("n3")
        flushed, replayed, redo = (
            position(node.get(f"{name}_lsn") or "0/0") for name in ("flushed", "replayed", "redo")
        )
        distances.append(flushed - redo)
        return replayed >= goal

    eventually("it has caught up", caught_up)
    assert max(distances) <= 2 * 4 * MIB
