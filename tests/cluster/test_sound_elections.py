"""etcd has not gone back, and the proof of that must not hold the shard up."""

import signal
import time
import tomllib

import harness
import pytest
from harness import eventually
from real_shard import Machines

from tests.torture.links import Links


def start_machines(machines, folder, *spares, settings=()):
    """n1 leads, n2 and n3 are its sync set, and these three run etcd."""
    words = harness.set_flags(settings)
    for node in spares:
        words += ["--node", machines.place(node), "--set", f"{node}.data_dir={machines.data(node)}"]
    harness.tideline(*machines.init, "--repo", folder / "repo", *words)
    for node in ("n1", "n2", "n3", *spares):
        machines.install(node)
    for node in spares:
        machines.start(node, "serve")
    machines.start_all()
    for node in spares:
        machines.run("node", "bar", node)
    machines.await_sync_set("n2", "n3")
    for node in spares:
        machines.run("node", "unbar", node)
    machines.await_noted_etcd()
    machines.await_archive()
    machines.let_lead_etcd("n2")
    await_confirmed_record(machines)


def await_confirmed_record(machines):
    def is_confirmed():
        record = machines.etcd_value("n2", "shards").get("record")
        return record and record["confirmed"] and len(record["incarnations"]) == len(record["members"])

    eventually("the record names every process", is_confirmed)


def expect_a_primary(machines):
    eventually("a primary", lambda: machines.status()["primary"])


def test_three_of_five_elect_after_a_node_was_added(folder, spawn):
    machines = Machines(folder, spawn, "ledger", [])
    start_machines(machines, folder, "n4")
    machines.add("n5", "add")
    await_confirmed_record(machines)
    machines.power_off("n5")
    machines.power_off("n1")
    expect_a_primary(machines)


def test_three_of_five_elect_after_etcd_has_stalled(folder, spawn):
    machines = Machines(folder, spawn, "ledger", [])
    start_machines(machines, folder, "n4", "n5")
    machines.power_off("n5")
    machines.processes["n3", "serve-etcd"].send_signal(signal.SIGSTOP)
    machines.power_off("n1")
    time.sleep(2.5)  # This delay is the fault: every standby's turn comes meanwhile.
    machines.processes["n3", "serve-etcd"].send_signal(signal.SIGCONT)
    expect_a_primary(machines)


def test_a_restarted_standby_serves_while_etcd_is_full(folder, spawn):
    machines = Machines(folder, spawn, "ledger", [harness.STEADY])
    start_machines(machines, folder)
    member = machines.call_etcd("n2", "maintenance/status")["header"]["member_id"]
    alarm = {"action": "ACTIVATE", "memberID": member, "alarm": "NOSPACE"}
    assert machines.call_etcd("n2", "maintenance/alarm", **alarm)["alarms"]
    machines.processes["n3", "serve"].kill()
    machines.processes["n3", "serve"].wait()
    machines.start("n3", "serve")
    eventually("n3 serves", lambda: "n3" in machines.standbys())


@pytest.mark.parametrize("machines", [[harness.STEADY]], indirect=True)
def test_a_replacement_that_starts_late_joins_the_sync_set(machines, folder, spawn):
    machines.await_archive()
    machines.await_sync_set("n2", "n3")
    successor = (machines.place("n4"), "--node-set", f"data_dir={machines.data('n4')}")
    replace = spawn("replace", harness.PROGRAM, "node", "replace", "n2", *successor, *machines.flags)
    eventually("n4 has a place", lambda: "has a place in etcd" in (folder / "replace.log").read_text())
    replace.kill()
    machines.install("n4")
    machines.start("n4", "serve-etcd")
    header = eventually(
        "n4 has taken it", lambda: machines.call_etcd("n4", "maintenance/status").get("header")
    )
    process = f"{int(header['member_id']):x} since"
    eventually("its process is noted", lambda: process in str(machines.etcd_value("n1", "processes")))
    machines.processes["n3", "serve-etcd"].kill()
    machines.power_off("n2")
    machines.await_sync_set("n3")

    def is_settled():
        record = machines.etcd_value("n1", "shards").get("record")
        return record and record["confirmed"] and record["sync_set"] == ["n3"]

    eventually("the record is confirmed", is_settled)
    machines.power_off("n3")
    machines.start("n4", "serve")
    machines.await_sync_set("n4")


def test_a_standby_that_cannot_read_etcd_follows_two_changes_of_primary(steady_shard):
    shard, links = steady_shard, Links()
    [endpoint] = tomllib.loads((shard.dir / "shard.toml").read_text())["etcd_endpoints"]
    relay = links.route("n3", "etcd", ("127.0.0.1", int(endpoint.rpartition(":")[2])))
    shard.run("cluster", "stop", "n3")
    shard.await_sync_set("n2")
    shard.run("cluster", "start", "n3", "--set", f"etcd_endpoints=https://{relay}")
    shard.await_state("n3", "standby")
    shard.await_sync_set("n2", "n3")
    links.cut([("n3", "etcd")], loudly=True)
    shard.run("switchover", "--to", "n2")
    shard.await_sync_set("n1", "n3")
    shard.sql(harness.Payments.TABLE)
    shard.await_replay()
    shard.kill("n2")
    shard.await_state("n1", "primary")
    shard.sql("INSERT INTO payments VALUES (1, 5)", node="n1")
