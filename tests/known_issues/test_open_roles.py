"""Open bugs of roles and elections."""

import shutil
import time

import harness
import pytest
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


@known_issue("with two members and the repository away, an election after a restart of the others waits")
def test_three_of_five_restart_without_the_repository(new_shard):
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
    start(shard, "n2", "n3", "n1")

    def waits():
        return any("or for the repository" in node["reason"] for node in shard.status()["nodes"])

    eventually("a decision", lambda: shard.status()["primary"] or waits())
    with shows_the_bug():
        assert shard.status()["primary"]


@known_issue("with its own etcd, a primary without a sync set that restarts waits for every member")
def test_a_lone_primary_restarts_before_its_new_standby_is_installed(machines):
    machines.sql(Payments.TABLE)
    machines.run("node", "remove", "n3")
    machines.processes["n2", "serve"].kill()
    machines.await_state("n2", "down")
    machines.run("node", "replace", "n2", machines.place("n4"))
    machines.processes["n1", "serve"].kill()
    machines.processes["n1", "serve"].wait()
    machines.start("n1", "serve")
    eventually("a decision", lambda: machines.status()["primary"] or "for n4" in machines.reason("n1"))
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


UNSEEN = known_issue("a disk from before the first election starts the shard anew, if the repository is away")


@pytest.mark.parametrize("repository", ["there", pytest.param("away", marks=UNSEEN)])
def test_a_disk_from_before_the_first_election_does_not_start_the_shard_anew(folder, spawn, repository):
    shard = Machines(folder, spawn, "ledger", ["failover_timeout=10s"])
    harness.tideline(*shard.init, "--repo", folder / "repo")
    for node in ("n1", "n2", "n3"):
        shard.install(node)
        shard.start(node, "serve-etcd")
    harness.tideline("init", "--out", shard.kit, "--register")
    for node in ("n1", "n2", "n3"):
        eventually("etcd is whole", lambda node=node: shard.started_in_etcd(node) == 3)
    shard.power_off("n2", "n1")
    shutil.copytree(shard.home / "n1", folder / "older")
    shard.start("n1", "serve-etcd", "serve")
    shard.start("n3", "serve")
    shard.sql(f"{Payments.TABLE}; {PAY}", node=shard.primary())
    shard.await_archive()
    shard.power_off("n3")
    shard.destroy("n1")
    if repository == "away":
        (folder / "repo").rename(folder / "unmounted")
    (folder / "older").rename(shard.home / "n1")
    for node in ("n1", "n2"):
        shard.start(node, "serve-etcd", "serve")
    eventually("a decision", lambda: shard.status()["primary"] or "n3" in shard.reason("n1"))
    with shows_the_bug():
        assert not shard.status()["primary"]
