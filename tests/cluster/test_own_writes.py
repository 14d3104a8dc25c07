"""A session misses nothing that it waits for: neither a write on a standby, nor a notification."""

from concurrent.futures import ThreadPoolExecutor

from harness import connect, eventually, position, sql
from test_subscriptions import refusal


def test_listening_again_keeps_what_is_queued(lone_node):
    heard = []
    with connect(lone_node.conninfo(), autocommit=True) as listener:
        listener.add_notify_handler(lambda notification: heard.append(notification.payload))
        listener.execute("LISTEN jobs")
        listener.execute("BEGIN; UNLISTEN *; LISTEN jobs")
        lone_node.sql("NOTIFY jobs, 'first'")
        listener.execute("COMMIT")
        lone_node.sql("NOTIFY jobs, 'last'")
        eventually("the last has come", lambda: listener.execute("SELECT 1") and "last" in heard)
    assert heard == ["first", "last"]


def test_a_promoted_standby_keeps_its_replayed_position(steady_shard):
    steady_shard.sql("CREATE TABLE t (id int)")
    [(written,)] = steady_shard.sql("SELECT pg_current_wal_lsn()::text")
    steady_shard.run("switchover", "--to", "n2")
    assert steady_shard.sql(f"SELECT pg_last_wal_replay_lsn() >= '{written}'", node="n2") == [(True,)]


def test_the_wait_works_under_a_default_of_repeatable_read(steady_shard):
    shard = steady_shard
    shard.sql("CREATE TABLE t (id int)")
    reader = shard.conninfo("n2") + " options='-c default_transaction_isolation=repeatable\\\\ read'"
    [(written,)] = shard.sql("SELECT pg_current_wal_lsn()::text")
    wait = f"SELECT tideline_await_lsn('{written}')"
    sql(reader, wait)
    assert sql(reader, "TABLE t") == []
    assert refusal(reader, f"BEGIN; {wait}") == "25001"
    # A read in the wait's own transaction would have the snapshot from before it.
    ahead = f"0/{position(written) + 1_000_000:X}"
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(refusal, reader, f"SELECT tideline_await_lsn('{ahead}'); TABLE t")
        waiting = "SELECT 1 FROM pg_stat_activity WHERE state = 'active' AND query ~ '^SELECT tideline'"
        eventually("it waits", lambda: shard.sql(waiting, node="n2"))
        shard.sql("INSERT INTO t SELECT generate_series(1, 200000)")
        assert answer.result() == "25001"
