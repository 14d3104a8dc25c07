"""Open bugs of roles and elections."""

import shutil
import time

import harness
from harness import Payments, eventually
from known_issues import known_issue, shows_the_bug
from real_shard import Machines

PAY = "INSERT INTO payments VALUES (1, 5)"


def start(shard, *names):
    for name in names:
        shard.run("cluster", "start", name)


@known_issue("commits wait after two synchronous machines of the shard's own etcd fail, and one stays off")
def test_a_primary_goes_on_with_one_of_two_standbys_that_failed_together(machines):
    machines.await_sync_set("n2", "n3")
    machines.processes["n1", "serve-etcd"].kill()
    machines.power_off("n2", "n3")
    off_at = time.monotonic()
    eventually("n1 has missed a while", lambda: time.monotonic() > off_at + 6)
    machines.start("n1", "serve-etcd")
    machines.start("n2", "serve-etcd", "serve")
    eventually(
        "a decision",
        lambda: (
            machines.status()["sync_set"] == ["n2"]
            or "waiting for n3, since" in machines.run("status").stdout
        ),
    )
    with shows_the_bug():
        assert machines.status()["sync_set"] == ["n2"]


@known_issue("with two members and the repository away, an election waits if etcd and the others all restart")
def test_etcd_and_three_of_five_restart_without_the_repository(new_shard):
    shard = new_shard().up(standbys=4, settings=[harness.STEADY])
    shard.sql(Payments.TABLE)
    shard.await_archive()
    for name in ("n4", "n5"):
        shard.run("cluster", "stop", name)
    shard.await_sync_set("n2", "n3")
    (shard.dir / "repo").rename(shard.dir / "unmounted")
    shard.kill("n1", "n2", "n3")
    for name in ("n1", "n2", "n3"):
        shard.await_state(name, "down")
    shard.run("cluster", "stop", "etcd")
    start(shard, "etcd", "n2", "n3", "n1")

    def waits():
        return any("gone back in time" in node["reason"] for node in shard.status()["nodes"])

    eventually("a decision", lambda: shard.status()["primary"] or waits())
    with shows_the_bug():
        assert shard.status()["primary"]


@known_issue("with its own etcd, a primary without a sync set waits for every member if its machine restarts")
def test_a_lone_primarys_machine_restarts_before_its_new_standby_is_installed(machines):
    machines.sql(Payments.TABLE)
    machines.run("node", "remove", "n3")
    machines.processes["n2", "serve"].kill()
    machines.await_state("n2", "down")
    machines.run("node", "replace", "n2", machines.place("n4"), "--accept-one-copy")
    machines.power_off("n1")
    machines.start("n1", "serve-etcd", "serve")
    eventually("a decision", lambda: machines.status()["primary"] or "for n4" in machines.reason("n1"))
    with shows_the_bug():
        assert machines.status()["primary"]


@known_issue("with its own etcd, a first election waits for every member if a machine has restarted")
def test_a_machine_restarts_before_the_first_election_while_another_is_off(folder, spawn):
    shard = Machines(folder, spawn, "ledger", [])
    harness.tideline(*shard.init, "--repo", folder / "repo")
    for node in ("n1", "n2", "n3"):
        shard.install(node)
        shard.start(node, "serve-etcd")
    for node in ("n1", "n2", "n3"):
        eventually("etcd is whole", lambda node=node: shard.started_in_etcd(node) == 3)
    harness.tideline("init", "--out", shard.kit, "--register")
    shard.power_off("n2", "n1")
    shard.start("n1", "serve-etcd", "serve")
    shard.start("n3", "serve")
    eventually("a decision", lambda: shard.status()["primary"] or "for n2, since" in shard.reason("n1"))
    at_first = shard.status()["primary"]
    shard.start("n2", "serve")
    shard.primary()
    with shows_the_bug():
        assert at_first


@known_issue("with its own etcd and two members away, an election waits if the other machines restart")
def test_three_of_five_machines_restart_while_two_spare_ones_are_off(machines):
    machines.run("pause")  # So that no spare one comes to lead.
    machines.sql(Payments.TABLE)
    for node in ("n4", "n5"):
        machines.add(node, "add")
    machines.power_off("n4", "n5")
    eventually("the others save", lambda: not {"n4", "n5"} & set(machines.status()["sync_set"]))
    machines.power_off("n1", "n2", "n3")
    for node in ("n1", "n2", "n3"):
        machines.start(node, "serve-etcd", "serve")
    eventually(
        "a decision",
        lambda: machines.status()["primary"] or "n4 and n5, since" in machines.run("status").stdout,
    )
    with shows_the_bug():
        assert machines.status()["primary"]


@known_issue("after a rollback the other nodes resync, which reads all their pages, in place of a rewind")
def test_nodes_rewind_after_a_rollback(shard):
    shard.sql(Payments.TABLE)
    shard.await_archive()
    shard.run("restore-point", "good")
    shard.sql(PAY)
    shard.await_archive()
    for name in ("n3", "n2", "n1"):
        shard.run("cluster", "stop", name)
    shutil.rmtree(shard.dir / "n1")
    shard.run("restore", "--to-name", "good", "--into", shard.dir / "n1")
    shard.run("rollback", "n1", "--yes")
    start(shard, "n1", "n2")
    shard.await_state("n2", "standby")
    method = shard.node("n2")["last_rejoin"]["method"]
    with shows_the_bug():
        assert method != "resync"
