"""States of a sound shard that look like an etcd gone back in time, so that writes wait."""

import shutil
import signal

import harness
import pytest
from etcd_gateway import etcd_gateway
from harness import Payments, eventually
from known_issues import known_issue, shows_the_bug
from unarchived_writes import crash
from unwitnessed_member import add_behind_the_standbys_backs

from tests.cluster.test_members_left_behind import behind_the_standbys_backs, remove_the_standbys
from tests.cluster.test_older_etcd import freeze, leader_or_reason


@known_issue("with its own etcd, the leader of a rollback waits for every member if its machine restarts")
def test_a_machine_restarts_after_a_rollback_while_another_is_off(machines):
    machines.sql(Payments.TABLE)
    machines.run("backup", "create")
    machines.run("restore-point", "good")
    machines.await_archive()
    machines.power_off("n3")
    for node in ("n2", "n1"):
        machines.processes[node, "serve"].terminate()
        machines.processes[node, "serve"].wait()
    shutil.rmtree(machines.data("n1"))
    machines.run("restore", "--to-name", "good", "--into", machines.data("n1"))
    rollback = ("rollback", "n1", "--yes", "--accept-data-loss")
    harness.tideline(*rollback, "--config", machines.home / "n1/etc/node.toml")
    machines.power_off("n1")
    machines.start("n1", "serve-etcd", "serve")
    machines.start("n2", "serve")
    leader = leader_or_reason(machines, "n1", "waiting for n3, since")
    with shows_the_bug():
        assert leader


@known_issue("a replacement gets no seat if the old standbys fail before its member of etcd is noted")
@pytest.mark.parametrize("machines", [["failover_timeout=60s"]], indirect=True)
def test_a_replacement_joins_though_its_etcd_was_not_noted_yet(machines, folder, spawn):
    machines.await_archive()
    machines.await_sync_set("n2", "n3")
    successor = (machines.place("n4"), "--node-set", f"data_dir={machines.data('n4')}")
    replace = spawn("replace", harness.PROGRAM, "node", "replace", "n2", *successor, *machines.flags)
    eventually("n4 has a place", lambda: "has a place in etcd" in (folder / "replace.log").read_text())
    replace.kill()
    machines.install("n4")
    freeze(machines.processes["n1", "serve"])  # So that it takes no note meanwhile.
    machines.start("n4", "serve-etcd")
    eventually("n4 has taken it", lambda: machines.started_in_etcd("n4") == 3)
    machines.power_off("n2", "n3")
    machines.processes["n1", "serve"].send_signal(signal.SIGCONT)
    machines.start("n4", "serve")

    def is_seated():
        return machines.status()["sync_set"] == ["n4"]

    eventually("a decision", lambda: is_seated() or "back in time" in machines.run("status").stdout)
    seated = is_seated()
    with shows_the_bug():
        assert seated


@known_issue("a change of members by a copy of the shard stops the original, if they share a repository")
def test_the_original_elects_after_a_copy_has_changed_its_members(new_shard, run_dir):
    original, copy = new_shard().up(settings=[harness.STEADY]), new_shard("copy")
    original.await_archive()
    original.down()
    shutil.copytree(original.dir, copy.dir, ignore=shutil.ignore_patterns("repo"))
    (copy.dir / "repo").symlink_to(original.dir / "repo")
    copy.run("cluster", "up")
    copy.run("pause")
    copy.run("switchover")
    copy.await_state("n1", "standby")
    standbys = copy.standbys()
    for name in standbys:
        copy.run("cluster", "stop", name)
    add_behind_the_standbys_backs(copy, "n4", standbys[0])
    copy.down()
    for mark in run_dir.iterdir():  # The copy had other machines.
        mark.unlink()
    for name in ("etcd", "n1", "n2", "n3"):
        original.run("cluster", "start", name, check=False)
    eventually(
        "a decision",
        lambda: original.status()["primary"] or "newer shard record" in original.run("status").stdout,
    )
    with shows_the_bug():
        assert original.status()["primary"]


@known_issue("a repository that was given up on an old record stops elections if it returns")
def test_a_shard_restarts_after_a_loss_was_accepted_on_an_old_record(new_shard):
    shard = new_shard().up(settings=["failover_timeout=4s"])
    remote = harness.Shard("--config", shard.dir / "n1.toml")
    with behind_the_standbys_backs(shard):
        remove_the_standbys(remote)
        for _ in range(4):  # More changes of roles than the others will make.
            shard.run("cluster", "stop", "n1")
            shard.run("cluster", "start", "n1")
            remote.primary()
        shard.run("node", "add", "n4")
        crash(shard, "n4")
        (shard.dir / "repo").rename(shard.dir / "unmounted")
    shard.await_etcd()
    shard.run("failover", "--accept-data-loss", "--without-repository")
    primary = shard.primary()
    remote = harness.Shard("--config", shard.dir / f"{primary}.toml")
    eventually("n1 is removed", lambda: remote.run("node", "remove", "n1", check=False).returncode == 0)
    crash(shard, primary)
    (shard.dir / "unmounted").rename(shard.dir / "repo")
    shard.run("cluster", "stop", "etcd")
    for name in ("etcd", primary):
        shard.run("cluster", "start", name, check=False)
    leader = leader_or_reason(shard, primary, "newer shard record", "the archive holds")
    with shows_the_bug():
        assert leader


@known_issue("without etcd's metrics, a failover waits for the repository")
def test_a_failover_needs_neither_etcds_metrics_nor_the_repository(shard):
    shard.run("pause")
    shard.await_archive()
    with etcd_gateway(shard) as gateway:
        for name in ("n2", "n3"):
            shard.run("cluster", "stop", name)
            shard.run("cluster", "start", name, "--set", f"etcd_endpoints={gateway}", "--set", "etcd_peers=")
            shard.await_state(name, "standby")
            shard.await_sync_set("n2", "n3")
        shard.run("resume")
        (shard.dir / "repo").rename(shard.dir / "unmounted")
        crash(shard, "n1")
        eventually(
            "a decision",
            lambda: shard.status()["primary"] or "or for the repository" in shard.run("status").stdout,
        )
        leader = shard.status()["primary"]
    with shows_the_bug():
        assert leader


@known_issue("a failover waits for the repository if etcd has restarted since the silent primary noted it")
def test_a_failover_needs_no_repository_after_a_restart_of_etcd(shard):
    shard.run("pause")
    shard.await_archive()
    shard.await_sync_set("n2", "n3")
    (shard.dir / "repo").rename(shard.dir / "unmounted")
    crash(shard, "n1")
    shard.run("cluster", "stop", "etcd")
    shard.run("cluster", "start", "etcd")
    eventually("etcd is back", lambda: shard.run("resume", check=False).returncode == 0)
    eventually(
        "a decision",
        lambda: shard.status()["primary"] or "or for the repository" in shard.run("status").stdout,
    )
    leader = shard.status()["primary"]
    with shows_the_bug():
        assert leader
