"""Why payments are slow, and whether the next fault would be survived: in `status`, and in Prometheus."""

import json
import os
import shutil
import signal
import subprocess

import pytest
import yaml
from harness import PROGRAM, ROOT, Payments, connect, eventually, require_tool, tideline
from prometheus import Prometheus

from bench.tools import free_ports

LOAD = PROGRAM.with_name("tideline-load")


@pytest.fixture
def watch(folder, spawn):
    return lambda shard: Prometheus(shard, shard.dir / "secrets", folder, spawn)


def pay(shard, spawn, *flags):
    subprocess.run([LOAD, "fill", "-a", "2000", shard.conninfo()], check=True, capture_output=True)
    flags = ["-a", 2000, "-j", 1, "-T", 300, "--timeout", 300, "--receipts", "none", *flags]
    return spawn("pay", LOAD, "pay", *flags, shard.conninfo())


def restart(shard, node, *flags, faults=""):
    shard.run("cluster", "stop", node)
    shard.run("cluster", "start", node, *flags, env={"TIDELINE_FAULTS": faults})
    shard.run("status", "--wait", "90s")


def lead(shard, node):
    if shard.primary() != node:
        shard.run("switchover", "--to", node)


def test_a_held_lock_is_named_with_its_holder(shard, watch, spawn):
    monitor = watch(shard)
    pay(shard, spawn, "-c", 8, "-R", 20)
    with connect(shard.conninfo()) as holder:
        session = holder.execute("SELECT pg_backend_pid()").fetchone()[0]
        holder.execute("LOCK TABLE accounts")
        monitor.expect("LockHeld", f"tideline sessions kill {session}")
        monitor.expect("CommitsSlow", "idle in transaction")
    monitor.expect_no("LockHeld", "a lock of")


@pytest.mark.parametrize(
    ("slow_nodes", "fault", "words", "cause"),
    [
        (["n1"], "log.sync=sleep:200", "the disk of n1", "disk"),
        (["n2", "n3"], "stream.before_ack=sleep:200", "a synchronous standby, n2 or n3", "standby"),
    ],
)
def test_a_slow_disk_or_standby_is_named(new_shard, watch, spawn, slow_nodes, fault, words, cause):
    shard = new_shard().up(settings=["failover_timeout=30s"])
    for node in slow_nodes:
        restart(shard, node, faults=fault)
    lead(shard, "n1")
    shard.run("pause")
    monitor = watch(shard)
    pay(shard, spawn, "-c", 16)
    monitor.expect("CommitsSlow", f"Commits wait for {words}")
    eventually(cause, lambda: monitor.value(f'ALERTS{{alertname="TidelineCommitsSlow", cause="{cause}"}}'))


def test_a_node_at_the_limit_of_its_processor_says_so(lone_node, watch, spawn, folder):
    lone_node.run("cluster", "stop", "n1")
    one_core = ["taskset", "-c", str(min(os.sched_getaffinity(0)))]
    subprocess.run([*one_core, PROGRAM, "cluster", "start", "n1", *lone_node.flags], check=True)
    monitor = watch(lone_node)
    (folder / "work.sql").write_text("SELECT sum(n) FROM generate_series(1, 5000) AS n")
    flags = ["-n", "-c", 32, "-T", 300, "-f", folder / "work.sql"]
    spawn("work", require_tool("pgbench"), *flags, lone_node.conninfo())
    monitor.expect("AtItsLimit", "Commits wait for the processor")


def test_standbys_that_cannot_reach_each_other_are_not_healthy(shard, watch):
    monitor, nowhere = watch(shard), f"127.0.0.1:{free_ports(1)}"
    monitor.expect_no("OneFaultFromOutage", "If ")
    restart(shard, "n2", f"--set=peer_routes=n3={nowhere}")
    monitor.expect_no("OneFaultFromOutage", "If ")  # n3 could still take over.
    restart(shard, "n3", f"--set=peer_routes=n2={nowhere}")
    monitor.expect("OneFaultFromOutage", "no node could take over: n2 cannot reach n3; n3 cannot reach n2")


def test_a_successor_stays_barred_and_the_shard_needs_its_other_standby(shard, watch):
    monitor = watch(shard)
    shard.run("node", "bar", "n3")
    monitor.expect("OneFaultFromOutage", "If n2 failed, commits would stop")
    shard.run("node", "replace", "n3", "n4")
    assert shard.node("n4")["barred"]


def test_status_waits_through_a_promotion(new_shard, spawn):
    shard = new_shard().up(settings=["failover_timeout=30s"])
    restart(shard, "n2", faults="promotion.before_record=sleep:3000")
    spawn("switchover", PROGRAM, "switchover", "--to", "n2", *shard.flags)
    eventually("n1 gives way", lambda: shard.status()["primary"] != "n1")
    assert json.loads(shard.run("status", "--wait", "90s", "--json").stdout)["primary"] == "n2"


def test_a_backup_shows_its_progress_and_can_be_cancelled(shard, spawn):
    shard.sql("CREATE TABLE receipts (body bytea)")
    shard.sql("INSERT INTO receipts SELECT gen_random_bytes(1000) FROM generate_series(1, 100000)")
    assert "runs a backup" in shard.refusal("backup", "cancel")
    backup = spawn("backup", PROGRAM, "backup", "create", "--max-rate", "1MB/s", *shard.flags)
    eventually("progress", lambda: "% done, about" in shard.run("status").stdout)
    shard.run("backup", "cancel", env={"SUDO_USER": "operator"})
    assert backup.wait() == 1
    assert [each["state"] for each in shard.json("backup", "list")] == ["failed"]
    eventually("the log names the caller", lambda: "by operator@" in (shard.dir / "n1.log").read_text())


def test_a_reload_keeps_the_certificate_that_peers_accept(machines, folder):
    place = ["--node", machines.place("n1"), "--repo", folder / "other-repo"]
    tideline("init", "--out", folder / "other", "--shard", "other", *place)
    for name in ("tls.crt", "tls.key"):
        shutil.copy(folder / "other/nodes/n1/secrets" / name, machines.home / "n1/etc/secrets")
    machines.processes["n1", "serve"].send_signal(signal.SIGHUP)
    eventually("a refusal", lambda: "would refuse this" in (folder / "ledger-n1-serve.log").read_text())
    machines.sql(Payments.TABLE)
    label = 'setting="authority in the running etcd"'
    eventually("n1 has looked at its etcd", lambda: label in machines.get("n1", "/metrics"))


def test_every_panel_of_the_dashboard_has_data(shard, watch):
    monitor = watch(shard)
    shard.run("backup", "create")
    panels = json.loads((ROOT / "docs/examples/dashboard.json").read_text())["panels"]
    for query in [target["expr"] for panel in panels for target in panel["targets"]]:
        filled = query.replace("$shard", "main").replace("$__rate_interval", "1m")
        eventually(query, lambda filled=filled: monitor.value(filled) is not None)


@pytest.mark.parametrize(
    ("alert", "series"),
    [
        ("CommitRateFell", {"commit_seconds_count": "0+6000x50 300000+60x10"}),
        ("ManyRollbacks", {"commit_seconds_count": "0+6000x60", "rollbacks_total": "0+900x60"}),
        ("OldTransaction", {"oldest_transaction_seconds": "100+60x60"}),
    ],
)
def test_alerts_that_take_an_hour(folder, alert, series):
    inputs = [{"series": f'tideline_{name}{{shard="s"}}', "values": each} for name, each in series.items()]
    firing = 'group by (alertname) (ALERTS{alertstate="firing"})'
    expected = [{"labels": f'{{alertname="Tideline{alert}"}}', "value": 1}]
    checks = [
        {"expr": firing, "eval_time": "4m", "exp_samples": []},
        {"expr": firing, "eval_time": "60m", "exp_samples": expected},
    ]
    test = {"interval": "1m", "input_series": inputs, "promql_expr_test": checks}
    rules = [str(ROOT / "docs/examples/alerts.yml")]
    (folder / "test.yml").write_text(yaml.safe_dump({"rule_files": rules, "tests": [test]}))
    command = [require_tool("promtool"), "test", "rules", folder / "test.yml"]
    done = subprocess.run(command, capture_output=True)
    assert done.returncode == 0, done.stdout + done.stderr
