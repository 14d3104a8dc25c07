"""The shard goes on when the primary's disk is lost or full, or its last standby is replaced."""

import shutil
import signal

import pytest
from harness import PROGRAM, Payments, eventually

PAY = "INSERT INTO payments VALUES (%s, 5)"
PAID = "SELECT id FROM payments ORDER BY id"


def test_a_primary_that_let_no_client_in_may_lose_its_disk(shard):
    shard.sql(Payments.TABLE)
    shard.sql(PAY, [1])
    shard.await_replay()
    shard.run("pause")
    shard.run("cluster", "stop", "n3")
    shard.await_sync_set("n2")
    shard.sql(PAY, [2])  # So n3 has no log that the others lack.
    shard.await_archive()
    shard.kill("n1", "n2")
    for name in ("n1", "n2"):
        shard.await_state(name, "down")
    shard.run("cluster", "start", "n3")
    eventually("n3 waits", lambda: "paused" in shard.reason("n3"))
    shard.run("failover", "--accept-data-loss")
    shard.run("resume")
    shard.run("cluster", "stop", "n3")
    shutil.rmtree(shard.dir / "n3")
    for name in ("n1", "n2", "n3"):
        shard.run("cluster", "start", name)
    shard.run("status", "--wait", "90s")
    shard.sql(PAY, [3])
    assert shard.sql(PAID) == [(1,), (2,), (3,)]
    shard.run("compare")
    shard.await_archive()
    shard.run("backup", "create")


def test_a_primary_with_a_full_disk_gives_way(mount, folder, new_shard):
    disk = mount(folder / "disk", "-t", "tmpfs", "-o", "size=256m", "tmpfs")
    shard = new_shard().up(settings=[f"n1.data_dir={disk}/data"])
    shard.sql(Payments.TABLE)
    (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free - (16 << 20)))
    shard.sql(PAY, [1], node=shard.primary(other_than="n1"))


def test_a_node_starts_while_a_look_at_the_repository_hangs(lone_node):
    lone_node.run("cluster", "stop", "n1")
    lone_node.run("cluster", "start", "n1", env={"TIDELINE_FAULTS": "start.repository_owner=sleep:600000"})
    lone_node.primary()


def replace_n2_once_n4_serves(machines, spawn):
    new = (machines.place("n4"), "--node-set", f"data_dir={machines.data('n4')}")
    command = spawn(
        "replace", PROGRAM, "node", "replace", "n2", *new, "--config", machines.kit / "shard.toml"
    )
    said = machines.kit.parent / "replace.log"
    eventually(
        "it waits for n4", lambda: "It may then lead" in said.read_text() or command.poll() is not None
    )
    assert command.poll() is None, said.read_text()
    assert machines.status()["sync_set"] == ["n2"]  # So nothing is saved on one disk meanwhile.
    machines.install("n4")
    machines.start("n4", *(["serve-etcd"] if "tideline-etcd" in said.read_text() else []), "serve")
    assert command.wait(120) == 0


@pytest.mark.parametrize("copies", ["one", "two"])
def test_the_dead_standby_of_two_machines_is_replaced(machines, spawn, copies):
    machines.sql(Payments.TABLE)
    machines.run("node", "remove", "n3")
    machines.processes["n2", "serve"].kill()
    machines.await_state("n2", "down")
    assert "one disk" in machines.refusal("node", "remove", "n2")
    if copies == "one":
        machines.add("n4", "replace", "--accept-one-copy", "n2")
    else:
        replace_n2_once_n4_serves(machines, spawn)
    machines.await_sync_set("n4")
    machines.sql(PAY, [1])


def test_a_dead_standby_is_replaced_beside_a_barred_one(machines, spawn):
    machines.run("pause")
    machines.sql(Payments.TABLE)
    machines.run("node", "bar", "n3")
    machines.await_sync_set("n2")
    machines.processes["n2", "serve"].kill()
    machines.await_state("n2", "down")
    replace_n2_once_n4_serves(machines, spawn)
    machines.await_sync_set("n4")
    machines.sql(PAY, [1])


def test_the_last_standby_is_not_taken_for_dead_while_it_streams(new_shard):
    shard = new_shard().up(standbys=1, settings=["failover_timeout=1min"])
    shard.signal("n2", signal.SIGSTOP)
    try:
        assert "one disk" in shard.refusal("node", "replace", "n2", "n2@b")
    finally:
        shard.signal("n2", signal.SIGCONT)
