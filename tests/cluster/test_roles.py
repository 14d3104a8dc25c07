import shutil
import signal
import socket
import threading
import time
from contextlib import suppress

import psycopg
from harness import Payments, eventually, position, sql


def test_switchovers_and_a_rolling_restart_leave_no_commit_in_doubt(shard):
    shard.sql(Payments.TABLE)
    assert "no node n9" in shard.refusal("switchover", "--to", "n9")
    with Payments(shard.conninfo()) as payments:
        assert shard.json("switchover", "--to", "n3")["primary"] == "n3"
        payments.await_more()
        shard.run("status", "--wait", "90s")
        assert shard.json("switchover")["primary"] != "n3"
        for name in ("n1", "n2", "n3"):
            shard.run("status", "--wait", "90s")
            shard.run("cluster", "stop", name)
            payments.await_more()
            shard.run("cluster", "start", name)
    payments.check(shard.conninfo())
    stored = {row[0] for row in shard.sql("SELECT id FROM payments")}
    assert stored == payments.acknowledged


def test_a_diverged_primary_rewinds_and_tells_what_it_discarded(shard):
    shard.sql(Payments.TABLE)
    shard.sql("CREATE TABLE filler (id bigint PRIMARY KEY, note text)")
    shard.sql(
        "CREATE TABLE ledger (id int PRIMARY KEY, amount int);"
        "INSERT INTO ledger VALUES (1, 10), (2, 20), (3, 30)"
    )
    assert shard.json("discarded", "n1")["transactions"] == []
    conninfo = shard.conninfo("n1")
    shard.run("pause")
    shard.await_replay()

    def pay_unacknowledged():
        with suppress(psycopg.Error):
            sql(
                conninfo,
                "BEGIN; INSERT INTO ledger SELECT n, 7 * n FROM generate_series(11, 50) n;"
                "UPDATE ledger SET amount = amount + 1 WHERE id = 1;"
                "UPDATE ledger SET amount = amount + 1 WHERE id = 1;"
                "DELETE FROM ledger WHERE id = 2;"
                "SAVEPOINT s; DELETE FROM ledger WHERE id = 3; ROLLBACK TO s;"
                "INSERT INTO payments VALUES (42, 5); COMMIT",
            )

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

    # The standbys have restarted, so they cannot prove that they hold every saved write.
    assert "--accept-data-loss" in shard.refusal("failover")
    assert shard.status()["primary"] is None
    assert "may exist only on" in shard.run("failover", "--accept-data-loss").stderr

    plan = shard.json("rewind", "n1", "--dry-run")
    assert plan["diverged"] and plan["discarded_log_bytes"] > 0
    pages = shard.dir / "n1/pages/000000.pages"
    aside = pages.rename(shard.dir / "aside")
    pages.mkdir()  # Unlike a missing permission, this keeps root out too.
    assert "000000.pages" in shard.refusal("rewind", "n1", "--dry-run")
    pages.rmdir()
    aside.rename(pages)
    assert shard.json("rewind", "n1", "--dry-run") == plan
    shard.run("cluster", "start", "n1")
    shard.await_state("n1", "standby")
    assert shard.node("n1")["last_rejoin"]["method"] == "rewind"
    assert shard.sql("SELECT * FROM payments", node="n1") == []
    [lost] = shard.json("discarded", "n1")["transactions"]
    assert [(w["action"], w["key"]) for w in lost["writes"] if w["table"] != "ledger"] == [
        ("insert", "(id)=(42)")
    ]
    assert [
        (w["action"], w.get("before"), w.get("after")) for w in lost["writes"] if w["table"] == "ledger"
    ] == [
        ("update", "(id, amount)=(1, 10)", "(id, amount)=(1, 12)"),
        ("delete", "(id, amount)=(2, 20)", None),
        *(("insert", None, f"(id, amount)=({n}, {7 * n})") for n in range(11, 51)),
    ]
    assert "(id)=(42)" in shard.run("discarded", "n1").stdout
    shard.run("compare")


def test_pause_holds_back_automatic_failover_until_resume(shard):
    shard.run("pause")
    shard.kill("n1")
    time.sleep(3)  # Longer than an unpaused shard waits.
    status = shard.status()
    assert (status["primary"], status["paused"]) == (None, True)
    shard.run("resume")
    shard.primary(other_than="n1")


def test_a_forced_failover_replaces_a_frozen_primary_without_loss(shard):
    shard.sql(Payments.TABLE)
    shard.sql("INSERT INTO payments VALUES (1, 5)")
    shard.run("pause")
    shard.signal("n1", signal.SIGSTOP)
    assert shard.json("failover", "--to", "n3")["primary"] == "n3"
    shard.signal("n1", signal.SIGCONT)
    shard.await_state("n1", "standby")
    assert shard.sql("SELECT * FROM payments") == [(1, 5)]


def test_the_survivor_of_two_nodes_can_be_made_to_go_on_alone(new_shard):
    shard = new_shard().up(standbys=1)
    shard.sql(Payments.TABLE)
    shard.sql("INSERT INTO payments VALUES (1, 5)")
    shard.kill("n1")
    assert "--accept-data-loss" in shard.refusal("failover")
    shard.run("failover", "--accept-data-loss")
    shard.run("node", "remove", "n1", "--accept-one-copy")
    assert shard.primary() == "n2"
    assert shard.sql("SELECT * FROM payments") == [(1, 5)]


def test_pause_does_not_make_an_old_copy_of_etcd_look_current(shard):
    def restart_etcd(change):
        shard.run("cluster", "stop", "etcd")
        change(shard.dir / "etcd", shard.dir / "etcd-copy")
        shard.run("cluster", "start", "etcd")
        eventually("etcd answers", lambda: not shard.status()["etcd_error"])

    eventually("two sync standbys", lambda: len(shard.status()["sync_set"]) == 2)
    restart_etcd(shutil.copytree)
    shard.kill("n3")
    eventually("the record changes", lambda: shard.status()["sync_set"] == ["n2"])
    restart_etcd(lambda data, copy: (shutil.rmtree(data), copy.rename(data)))
    assert "recover-etcd" in shard.refusal("pause")
    assert not shard.status()["paused"]


def test_pause_works_though_the_nodes_cannot_reach_etcd(shard):
    with socket.socket() as nobody:
        nobody.bind(("127.0.0.1", 0))
        cut_off = f"etcd_endpoints=https://127.0.0.1:{nobody.getsockname()[1]}"
        shard.run("pause")
        for name in ("n1", "n2", "n3"):
            shard.kill(name)
            shard.run("cluster", "start", name, "--set", cut_off)
        shard.run("resume")
    assert not shard.status()["paused"]
