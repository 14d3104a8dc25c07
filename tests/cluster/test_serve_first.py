"""An old primary that is far behind serves at once, and copies the pages that changed behind that."""

import signal
import threading
from contextlib import suppress

import psycopg
from harness import STEADY, eventually, position, sql

BOOKS = "SELECT sum(balance), count(*), sum(length(note)) FROM accounts"


def open_accounts(shard):
    shard.sql("CREATE TABLE accounts (id int PRIMARY KEY, balance int, note text)")
    shard.sql("INSERT INTO accounts SELECT n, 0, repeat('a', 500) FROM generate_series(1, 5000) n")


def return_with_a_gap(shard, name):
    """The stopped node misses a change of every account, and then serves without becoming whole."""
    shard.sql("UPDATE accounts SET balance = id % 2 * 2 - 1, note = repeat('b', 400)")
    shard.await_only_one_behind(name)
    shard.run("cluster", "start", name, env={"TIDELINE_FAULTS": "leap.by_size=fail,gap.before_whole=fail"})
    shard.await_state(name, "standby")
    assert shard.node(name)["last_rejoin"]["whole_seconds"] is None


def test_it_serves_first_and_still_tells_what_it_discarded(new_shard):
    shard = new_shard().up(settings=[STEADY])
    open_accounts(shard)
    conninfo = shard.conninfo("n1")
    shard.run("pause")
    shard.await_replay()

    def pay_unacknowledged():
        with suppress(psycopg.Error):
            sql(conninfo, "UPDATE accounts SET balance = 7, note = '' WHERE id = 1")

    shard.kill("n2", "n3")
    before = position(shard.node("n1")["flushed_lsn"])
    payer = threading.Thread(target=pay_unacknowledged)
    payer.start()
    eventually("the payment is in n1's log", lambda: position(shard.node("n1")["flushed_lsn"]) > before + 100)
    shard.kill("n1")
    payer.join()
    for name in ("n2", "n3"):
        shard.run("cluster", "start", name)
        shard.await_state(name, "catching_up")
    shard.run("failover", "--accept-data-loss")
    shard.run("resume")
    return_with_a_gap(shard, "n1")
    assert shard.sql(BOOKS, node="n1") == [(0, 5000, 5000 * 400)]
    assert shard.node("n1")["absent_bytes"] > 0
    assert "not whole yet" in shard.run("status").stdout
    assert "n1 serves, but is not whole yet" in shard.refusal("status", "--wait", "1s")
    [lost] = shard.json("discarded", "n1")["transactions"]
    assert [write["after"] for write in lost["writes"]] == ["(id, balance, note)=(1, 7, )"]

    shard.kill("n1")
    shard.run("cluster", "start", "n1")
    shard.run("status", "--wait", "60s")
    rejoin = shard.node("n1")["last_rejoin"]
    assert rejoin["whole_seconds"] >= rejoin["seconds"] and rejoin["bytes_copied"] > 0
    shard.run("compare")
    shard.run("switchover", "--to", "n1")
    assert shard.sql(BOOKS) == [(0, 5000, 5000 * 400)]


def test_a_failover_passes_over_a_standby_with_a_gap(new_shard):
    shard = new_shard().up(settings=[STEADY])
    open_accounts(shard)
    shard.run("pause")
    shard.await_replay()
    shard.kill("n2")
    return_with_a_gap(shard, "n2")
    shard.await_sync_set("n2", "n3")
    shard.signal("n3", signal.SIGSTOP)
    shard.sql("UPDATE accounts SET note = repeat('c', 300)")
    shard.kill("n1")
    shard.signal("n3", signal.SIGCONT)
    shard.run("failover")
    assert shard.primary() == "n3"
    assert shard.sql(BOOKS) == [(0, 5000, 5000 * 300)]
