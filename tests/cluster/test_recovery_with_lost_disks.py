"""etcd loses its data, and a node's disk is lost or put back at the same time."""

import shutil

import pytest
from harness import STEADY, eventually, sql
from test_last_writes import PAID, PAY
from test_losses import empty_etcd
from unarchived_writes import TABLE, crash, repository_away, write_without_n3_and_crash


def restart_beside_an_empty_etcd(shard, names, emptied=()):
    empty_etcd(shard)
    for name in emptied:
        shutil.rmtree(shard.dir / name)
    for name in names:
        shard.run("cluster", "start", name)
    for name in names:
        shard.await_state(name, "catching_up")
    shard.await_etcd()


def await_copy_of_record(shard, name, words):
    eventually("a copy", lambda: words in (shard.dir / name / "shard.json").read_text())


@pytest.mark.parametrize("names", [("n1", "n2"), ("n1", "n2", "n3")])
def test_a_node_that_runs_on_an_empty_folder_stays_a_member(new_shard, names):
    shard = new_shard().up(standbys=len(names) - 1, settings=[STEADY])
    shard.sql(TABLE)
    shard.await_archive()
    for name in names:
        await_copy_of_record(shard, name, '"sync_set":["n')
    paid = shard.sql(PAY)
    crash(shard, *reversed(names))
    restart_beside_an_empty_etcd(shard, names, emptied=["n1"])
    done = shard.heard("recover-etcd")
    assert done.returncode == 0, done.stderr
    shard.await_state("n1", "standby")
    assert shard.sql(PAID, node=shard.primary()) == paid


def test_two_empty_folders_are_a_loss_that_must_be_accepted(steady_shard):
    write_without_n3_and_crash(steady_shard, PAY)
    restart_beside_an_empty_etcd(steady_shard, ["n1", "n2", "n3"], emptied=["n1", "n2"])
    assert "--accept-data-loss" in steady_shard.heard("recover-etcd").stderr


def test_an_empty_folder_with_a_copy_of_the_record_is_no_whole_disk(steady_shard):
    shard = steady_shard
    write_without_n3_and_crash(shard, PAY)
    shutil.rmtree(shard.dir / "n1")
    for name in ("n1", "n3"):
        shard.run("cluster", "start", name)
    eventually("it has read the record", (shard.dir / "n1/shard.json").exists)
    crash(shard, "n1", "n3")
    restart_beside_an_empty_etcd(shard, ["n1", "n3"])
    assert "--accept-data-loss" in shard.heard("recover-etcd", "--without", "n2").stderr


def test_a_folder_that_lacks_only_its_copy_of_the_record_is_not_taken_for_empty(steady_shard):
    write_without_n3_and_crash(steady_shard, PAY)
    (steady_shard.dir / "n1/shard.json").unlink()
    restart_beside_an_empty_etcd(steady_shard, ["n1", "n2", "n3"])
    assert "--without n1" in steady_shard.refusal("recover-etcd")


def test_a_single_nodes_mark_outlives_its_clean_stop(lone_node):
    shard = lone_node
    shard.sql(TABLE)
    shard.await_archive()
    shard.run("cluster", "stop", "n1")
    shutil.copytree(shard.dir / "n1", shard.dir / "older")
    (shard.dir / "repo").rename(shard.dir / "away")
    shard.run("cluster", "start", "n1")
    shard.sql(PAY, node=shard.primary())
    shard.run("cluster", "stop", "n1")
    (shard.dir / "away").rename(shard.dir / "repo")
    shutil.rmtree(shard.dir / "n1")
    (shard.dir / "older").rename(shard.dir / "n1")
    restart_beside_an_empty_etcd(shard, ["n1"])
    assert shard.heard("recover-etcd").returncode == 0
    eventually("a decision", lambda: shard.status()["primary"] or "on this machine" in shard.reason("n1"))
    assert not shard.status()["primary"]


def test_a_recovery_does_not_hide_what_a_growing_shard_saved_alone(lone_node):
    shard, stuck = lone_node, {"TIDELINE_FAULTS": "log.sync=crash"}
    shard.sql(TABLE)
    shard.run("node", "add", "n2", env=stuck, check=False)
    shard.await_state("n2", "down")
    shard.await_archive()
    await_copy_of_record(shard, "n1", '"growing":true')
    conninfo = shard.conninfo("n1")
    with repository_away(shard, "older"):
        sql(conninfo, PAY)
        crash(shard, "n1")
    shutil.rmtree(shard.dir / "n1")
    (shard.dir / "older").rename(shard.dir / "n1")
    restart_beside_an_empty_etcd(shard, ["n1", "n2"])
    done = shard.heard("recover-etcd")
    assert done.returncode == 0, done.stderr
    eventually("a decision", lambda: shard.status()["primary"] or "--accept-data-loss" in shard.reason("n1"))
    assert not shard.status()["primary"]
    for name in ("n1", "n2"):
        shard.refusal("failover", "--to", name)
