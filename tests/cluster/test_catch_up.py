"""A node that was away for long."""

import time

import psycopg


def test_a_long_absence_is_made_up_by_copying_changed_pages(new_shard):
    shard = new_shard()
    shard.up(settings=["redo_distance=8MiB"])
    shard.sql("CREATE TABLE receipts (id bigint PRIMARY KEY, body bytea NOT NULL)")
    shard.sql("INSERT INTO receipts SELECT n, '' FROM generate_series(1, 100) AS n")
    shard.await_replay()
    shard.kill("n3")
    time.sleep(2)  # For a second, the lost standby's last report keeps old versions from being reused.
    with psycopg.connect(shard.conninfo(), autocommit=True) as connection:
        for _ in range(1000):
            connection.execute("UPDATE receipts SET body = gen_random_bytes(1024)")
    shard.await_archive()

    shard.run("cluster", "start", "n3")
    shard.await_state("n3", "standby")
    rejoin = shard.node("n3")["last_rejoin"]
    assert rejoin["method"] == "replay" and 0 < rejoin["bytes_copied"] < 100_000_000
    shard.await_replay()
    contents = "SELECT * FROM receipts ORDER BY id"
    assert shard.sql(contents, node="n3") == shard.sql(contents)
    shard.run("compare")
