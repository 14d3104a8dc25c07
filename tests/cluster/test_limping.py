"""Nodes that are slow, hung or barred. tests/shard checks the judgement itself."""

import re
import signal
import time

import pytest
from harness import STEADY, Payments, connect, eventually, position, repeating
from prometheus import Prometheus


def restart(shard, name, faults):
    shard.run("cluster", "stop", name)
    shard.run("cluster", "start", name, env={"TIDELINE_FAULTS": faults})
    shard.await_state(name, "standby")


def limps(shard, name):
    return any(f"{name} limps" in problem for problem in shard.status()["problems"])


def starved(shard, name):
    """Lets the node run for 10 ms in every 200."""

    def starve():
        shard.signal(name, signal.SIGSTOP)
        time.sleep(0.19)
        shard.signal(name, signal.SIGCONT)

    return repeating(starve)


def test_a_starved_primary_gives_way_unless_failover_is_paused(shard, folder, spawn):
    monitor = Prometheus(shard, shard.dir / "secrets", folder, spawn)
    shard.sql(Payments.TABLE)
    shard.run("pause")
    with Payments(shard.conninfo()) as payments, starved(shard, "n1"):
        eventually("n1 holds on", lambda: "failover is paused" in (shard.dir / "n1.log").read_text())
        monitor.expect("NodeLimps", "n1 limps")
        assert shard.node("n2")["following"] == "n1"
        shard.run("resume")
        shard.primary(other_than="n1")
        payments.await_more()
    payments.check(shard.conninfo())
    assert "its processor delays work" in (shard.dir / "n1.log").read_text()


def test_a_starved_primary_stays_if_its_successor_would_get_no_more(new_shard, monkeypatch):
    monkeypatch.setenv("TIDELINE_FAULTS", "processor.trial=sleep:4000")
    shard = new_shard().up()
    shard.sql(Payments.TABLE)
    log = shard.dir / "n1.log"
    with Payments(shard.conninfo()), starved(shard, "n1"):
        eventually(
            "a verdict", lambda: "no better" in log.read_text() or "health.gave_way" in log.read_text()
        )
    assert "health.gave_way" not in log.read_text()


def test_a_primary_with_a_slow_disk_gives_way_and_stays_out_of_the_sync_set(shard):
    shard.sql(Payments.TABLE)
    restart(shard, "n3", "log.sync=sleep:200")
    shard.run("switchover", "--to", "n3")
    with Payments(shard.conninfo()) as payments:
        shard.primary(other_than="n3")
        shard.await_state("n3", "standby")
        payments.await_more(1000)
        eventually("it is passed over", lambda: "n3" not in shard.status()["sync_set"])
        shard.kill(*shard.status()["sync_set"])
        payments.await_more(5)  # It is still better than nobody.
    payments.check(shard.conninfo())


def test_the_successor_that_an_operator_names_leads_a_while_before_it_gives_way(shard):
    shard.run("pause")  # A node that follows one who gave way would blame the load, and stay.
    shard.sql(Payments.TABLE)
    restart(shard, "n3", "log.sync=sleep:100")
    with Payments(shard.conninfo()):
        eventually("n3 limps", lambda: limps(shard, "n3"))
        # With one standby that is well, no primary gives way any more.
        eventually("failover is on", lambda: shard.run("resume", check=False).returncode == 0)
        asked_at = time.monotonic()
        shard.run("switchover", "--to", "n3", check=False)
        eventually("it gives way, or never led", lambda: shard.status()["primary"] not in (None, "n3"))
        said = (shard.dir / "n3.log").read_text()
        took_s = time.monotonic() - asked_at
    assert took_s >= 3 or not re.search("gave way to .* delays work", said)


def test_disks_that_are_all_slow_change_nothing(new_shard, monkeypatch):
    monkeypatch.setenv("TIDELINE_FAULTS", "log.sync=sleep:100")
    shard = new_shard().up()
    shard.sql(Payments.TABLE)
    timeline = shard.status()["timeline"]
    with Payments(shard.conninfo()) as payments:
        payments.await_more(20)
        assert not any(limps(shard, name) for name in ("n1", "n2", "n3"))
    assert shard.status()["timeline"] == timeline


@pytest.mark.parametrize(
    "stall",
    [
        "log.sync=sleep:600000@10",
        "log.segment.create=sleep:600000",
        "log.before_timeline_record=sleep:600000",
    ],
)
def test_a_standby_with_a_stalled_disk_holds_up_no_failover(new_shard, stall):
    shard = new_shard().up(standbys=3)
    shard.sql("CREATE TABLE receipts (body bytea)")
    shard.run("cluster", "stop", "n4")
    restart(shard, "n2", stall)
    eventually("n2 is counted", lambda: shard.status()["sync_set"] == ["n2", "n3"])
    eventually("n2 is trusted", lambda: shard.node("n2")["trusted"])
    shard.run("cluster", "start", "n4")
    shard.await_state("n4", "standby")
    with connect(shard.conninfo(), autocommit=True) as connection:
        for _ in range(30):
            connection.execute(
                "INSERT INTO receipts SELECT gen_random_bytes(1000) FROM generate_series(1, 400)"
            )
    shard.kill("n1")
    try:
        assert shard.primary(other_than="n1") != "n2"
        assert shard.sql("SELECT count(*) FROM receipts") == [(12000,)]
    finally:
        shard.kill("n2")


def test_a_barred_node_neither_leads_nor_saves_writes(new_shard):
    shard = new_shard().up(standbys=3)
    assert "switchover" in shard.refusal("node", "bar", "n1")
    shard.run("node", "bar", "n2")
    eventually("it is left out", lambda: shard.status()["sync_set"] == ["n3", "n4"])
    assert shard.node("n2")["barred"] and "unbar" in shard.refusal("switchover", "--to", "n2")
    shard.kill("n1")
    assert shard.primary(other_than="n1") != "n2"
    assert "n2" not in shard.status()["sync_set"]
    shard.run("node", "unbar", "n2")
    assert shard.json("switchover", "--to", "n2")["primary"] == "n2"


@pytest.mark.parametrize("machines", [[STEADY]], indirect=True)
def test_a_barred_node_neither_archives_nor_takes_backups(machines, folder):
    def archiver():
        return machines.node("n1").get("archiver")

    far = eventually("a standby archives", lambda: {archiver()} & {"n2", "n3"}).pop()
    machines.run("node", "bar", far)
    machines.await_sync_set(*({"n2", "n3"} - {far}))
    eventually("another archives", lambda: archiver() not in (None, far))
    machines.run("backup", "create")

    def runners():
        return [log.name for log in folder.glob("ledger-*-serve.*") if "backup.started" in log.read_text()]

    assert far not in str(eventually("a node has reported the backup", runners))


def test_past_a_limit_the_archive_alone_holds_an_absent_standbys_log(new_shard):
    shard = new_shard().up(settings=["standby_log_limit=8MiB", "redo_time=1s"])
    shard.sql("CREATE TABLE receipts (body bytea)")
    shard.await_replay()
    needed = position(shard.node("n3")["flushed_lsn"])
    shard.kill("n3")
    for _ in range(30):
        shard.sql("INSERT INTO receipts SELECT gen_random_bytes(1000) FROM generate_series(1, 1000)")
    for name in ("n1", "n2"):
        eventually("it is released", lambda n=name: position(shard.node(n)["log"]["start_lsn"]) > needed)
    shard.run("backup", "create", "--checkpoint-spread", "1ms")
    shard.run("backup", "expire", "--keep", "1")
    shard.run("cluster", "start", "n3")
    shard.await_state("n3", "standby")
    assert shard.node("n3")["last_rejoin"]["method"] == "replay"
    shard.await_replay()
    assert shard.sql("SELECT count(*) FROM receipts", node="n3") == [(30000,)]
