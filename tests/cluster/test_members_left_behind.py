"""A primary changes the members while no standby answers, and etcd then forgets that."""

import contextlib
import re
import shutil
import signal

import harness
import pytest
from harness import Payments, eventually
from unarchived_writes import crash, repository_away
from unwitnessed_member import add_behind_the_standbys_backs

from tests.cluster.test_older_etcd import leader_or_reason, snapshot_etcd
from tests.cluster.test_sync_set import lose_together

PAY = "INSERT INTO payments VALUES (1, 5)"
STANDBYS = ("n2", "n3")


@contextlib.contextmanager
def behind_the_standbys_backs(shard):
    """Afterwards n1 is down, and etcd has the record from before."""
    shard.run("pause")
    shard.sql(Payments.TABLE)
    shard.await_archive()
    shard.await_sync_set(*STANDBYS)
    snapshot_etcd(shard)
    for name in STANDBYS:
        shard.signal(name, signal.SIGSTOP)
    try:
        yield
        shard.kill("n1")
        shard.run("cluster", "stop", "etcd")
        shutil.rmtree(shard.dir / "etcd")
        (shard.dir / "snapshot").rename(shard.dir / "etcd")
        shard.run("cluster", "start", "etcd", check=False)
    finally:
        for name in STANDBYS:
            shard.signal(name, signal.SIGCONT)


def remove_the_standbys(shard):
    """One that is alone in the sync set can only go last, and that may be either."""
    left = list(STANDBYS)

    def are_removed():
        left[:] = [
            name
            for name in left
            if shard.run("node", "remove", name, "--accept-one-copy", check=False).returncode
        ]
        return not left

    eventually("both are removed", are_removed)


@pytest.mark.parametrize("repository", ["there", "away"])
def test_standbys_that_never_heard_of_their_removal_do_not_elect(new_shard, repository):
    shard = new_shard().up(settings=["failover_timeout=4s"])
    primary = shard.conninfo("n1")
    remote = harness.Shard("--config", shard.dir / "n1.toml")  # So that a removal stops no process.
    with behind_the_standbys_backs(shard):
        remove_the_standbys(remote)
        harness.sql(primary, PAY)
        if repository == "away":
            (shard.dir / "repo").rename(shard.dir / "unmounted")
    doubt = re.compile("newer shard record|gone back in time|went back")

    def doubts():
        refusals = [shard.refusal("failover", "--to", name) for name in STANDBYS]  # Either may have more log.
        print(refusals)  # Shown if the test fails.
        return any(map(doubt.search, refusals))

    eventually("a standby doubts etcd", doubts)
    assert not shard.status()["primary"]


def test_a_removal_that_no_standby_hears_of_needs_the_repository(steady_shard):
    shard = steady_shard
    shard.sql(Payments.TABLE)
    shard.await_archive()
    lose_together(shard, *STANDBYS)
    (shard.dir / "repo").rename(shard.dir / "unmounted")
    removal = ("node", "remove", "--accept-one-copy")
    eventually("a refusal", lambda: "to witness the change" in shard.refusal(*removal, "n2"))
    (shard.dir / "unmounted").rename(shard.dir / "repo")
    remove_the_standbys(shard)
    shard.await_state("n1", "primary")
    shard.sql(PAY)


def pay_with_a_newcomer_and_put_n1_back(new_shard):
    """Leaves n1 down on an older disk, n4 down with the only copy of a payment, and the repository away.

    n4 replaces n2, which runs on all the same.
    """
    shard = new_shard().up(settings=["failover_timeout=5s"])
    primary = shard.conninfo("n1")
    with behind_the_standbys_backs(shard):
        shard.snapshot("n1", "older")
        add_behind_the_standbys_backs(shard, "n4", "n2")
        (shard.dir / "repo").rename(shard.dir / "unmounted")
        harness.sql(primary, PAY)
        shard.kill("n4")
    for name in ("n1", "n4"):
        shard.run("cluster", "stop", name)
    shutil.rmtree(shard.dir / "n1")
    (shard.dir / "older").rename(shard.dir / "n1")
    return shard


def test_the_repository_shows_a_newcomer_that_etcd_and_an_older_disk_have_forgotten(new_shard, run_dir):
    shard = pay_with_a_newcomer_and_put_n1_back(new_shard)
    shutil.rmtree(run_dir)
    (shard.dir / "unmounted").rename(shard.dir / "repo")
    shard.run("cluster", "start", "n1", check=False)
    assert not leader_or_reason(shard, "n1", "newer shard record", "went back")


def test_so_does_the_primarys_machine_while_the_repository_is_away(new_shard):
    shard = pay_with_a_newcomer_and_put_n1_back(new_shard)
    shard.run("cluster", "start", "n1", check=False)
    assert not leader_or_reason(shard, "n1", "newer shard record", "gone back in time")


def test_a_forgotten_newcomer_stops_an_election_while_the_repository_is_away(new_shard, run_dir):
    shard = pay_with_a_newcomer_and_put_n1_back(new_shard)
    shard.run("cluster", "stop", "n2")  # It was replaced.
    shutil.rmtree(run_dir)
    shard.run("cluster", "start", "n1", check=False)
    assert not leader_or_reason(shard, "n1", "gone back in time", "waiting for the log of n2")


def test_replacing_one_of_two_lost_standbys_resumes_writes(steady_shard):
    shard = steady_shard
    shard.sql(Payments.TABLE)
    lose_together(shard, *STANDBYS)
    assert "tideline node replace" in shard.refusal("node", "add", "n4")
    assert [node["name"] for node in shard.status()["nodes"]] == ["n1", *STANDBYS]
    shard.run("node", "replace", "n2", "n4")
    shard.sql(PAY)
    assert [node["name"] for node in shard.status()["nodes"]] == ["n1", "n3", "n4"]


def test_a_single_node_says_why_its_repository_cannot_witness_a_newcomer(lone_node):
    shard = lone_node
    shard.sql(Payments.TABLE)
    shard.await_archive()
    eventually("it knows of the archive", (shard.dir / "n1/archive-begun").exists)
    (shard.dir / "repo").rename(shard.dir / "lost")
    assert "backup init" in shard.refusal("node", "add", "n2")
    shard.run("backup", "init")
    assert "restart to use the new one" in shard.refusal("node", "add", "n2")
    shard.run("cluster", "stop", "n1")
    shard.run("cluster", "start", "n1")
    shard.primary()
    eventually("n2 is added", lambda: shard.run("node", "add", "n2", check=False).returncode == 0)


@pytest.mark.parametrize("witness", ["machine", "archive"])
def test_a_pair_does_not_forget_that_its_primary_went_on_alone(new_shard, run_dir, witness):
    shard = new_shard().up(standbys=1)
    shard.run("pause")
    primary = shard.conninfo("n1")
    shard.sql(Payments.TABLE)
    shard.await_archive()
    shard.run("cluster", "stop", "n2")
    shard.snapshot("n1", "older")
    snapshot_etcd(shard)
    remote = harness.Shard("--config", shard.dir / "n1.toml")
    removal = ("node", "remove", "n2", "--accept-one-copy")
    eventually("n2 is removed", lambda: remote.run(*removal, check=False).returncode == 0)
    shard.await_state("n1", "primary")
    if witness == "machine":
        (shard.dir / "repo").rename(shard.dir / "unmounted")
    harness.sql(primary, PAY)
    if witness == "archive":
        shard.await_archive()
        shutil.rmtree(run_dir)
    crash(shard, "n1")
    shard.run("cluster", "stop", "etcd")
    for name, copy in (("n1", "older"), ("etcd", "snapshot")):
        shutil.rmtree(shard.dir / name)
        (shard.dir / copy).rename(shard.dir / name)
    for name in ("etcd", "n1", "n2"):
        shard.run("cluster", "start", name, check=False)
    assert not leader_or_reason(shard, "n1", "newer shard record", "the archive holds")


def test_the_primarys_machine_shows_a_rollback_that_left_the_standbys_out(new_shard):
    shard = new_shard().up(settings=["failover_timeout=5s"])
    shard.sql(Payments.TABLE)
    shard.run("backup", "create")
    shard.run("restore-point", "good")
    for name in (*STANDBYS, "n1", "etcd"):
        shard.run("cluster", "stop", name)
    shutil.copytree(shard.dir / "etcd", shard.dir / "snapshot")
    shard.run("cluster", "start", "etcd")
    shard.await_etcd()
    (shard.dir / "n1").rename(shard.dir / "older")
    shard.run("restore", "--to-name", "good", "--into", shard.dir / "n1")
    shard.run("rollback", "n1", "--yes", "--accept-data-loss", "--without", "n2", "--without", "n3")
    shard.run("cluster", "start", "n1")
    shard.sql(PAY, node=shard.primary())
    for name, older in (("n1", "older"), ("etcd", "snapshot")):
        shard.run("cluster", "stop", name)
        shutil.rmtree(shard.dir / name)
        (shard.dir / older).rename(shard.dir / name)
    (shard.dir / "repo").rename(shard.dir / "unmounted")
    for name in ("etcd", "n1", *STANDBYS):
        shard.run("cluster", "start", name, check=False)
    assert not leader_or_reason(shard, "n1", "newer shard record", "went back")


def test_recovering_etcd_does_not_pass_over_a_forgotten_removal(new_shard):
    shard = new_shard().up(standbys=1)
    shard.run("pause")
    primary = shard.conninfo("n1")
    shard.sql(Payments.TABLE)
    shard.await_archive()
    shard.run("cluster", "stop", "n2")
    shard.snapshot("n1", "older")
    remote = harness.Shard("--config", shard.dir / "n1.toml")
    removal = ("node", "remove", "n2", "--accept-one-copy")
    eventually("n2 is removed", lambda: remote.run(*removal, check=False).returncode == 0)
    shard.await_state("n1", "primary")
    with repository_away(shard):
        harness.sql(primary, PAY)
        crash(shard, "n1")
    shard.run("cluster", "stop", "etcd")
    for name in ("n1", "etcd"):
        shutil.rmtree(shard.dir / name)
    (shard.dir / "older").rename(shard.dir / "n1")

    def recovers_or_refuses():
        done = shard.run("recover-etcd", check=False)
        return done if done.returncode == 0 or "recalls a change of members" in done.stderr else None

    with repository_away(shard):
        for name in ("etcd", "n1", "n2"):
            shard.run("cluster", "start", name, check=False)
        assert eventually("a decision", recovers_or_refuses).returncode != 0
    shard.run("recover-etcd", "--accept-data-loss")
    shard.sql(PAY, node=shard.primary())


def test_the_next_primarys_machine_shows_a_removal_that_had_no_primary(new_shard):
    shard = new_shard().up(standbys=1)
    shard.run("pause")
    shard.sql(Payments.TABLE)
    shard.await_archive()
    crash(shard, "n1")
    shard.run("failover", "--accept-data-loss")
    for name, copy in (("n2", "older"), ("etcd", "snapshot")):
        shard.run("cluster", "stop", name)
        shutil.copytree(shard.dir / name, shard.dir / copy)
    for name in ("etcd", "n2"):
        shard.run("cluster", "start", name, check=False)
    assert not leader_or_reason(shard, "n2", "gone back in time")
    harness.Shard("--config", shard.dir / "n2.toml").run("node", "remove", "n1", "--accept-one-copy")
    shard.await_state("n2", "primary")
    primary = shard.conninfo("n2")
    (shard.dir / "repo").rename(shard.dir / "unmounted")
    harness.sql(primary, PAY)
    crash(shard, "n2")
    shard.run("cluster", "stop", "etcd")
    for name, copy in (("n2", "older"), ("etcd", "snapshot")):
        shutil.rmtree(shard.dir / name)
        (shard.dir / copy).rename(shard.dir / name)
    for name in ("etcd", "n2", "n1"):
        shard.run("cluster", "start", name, check=False)
    assert not leader_or_reason(shard, "n2", "newer shard record")
