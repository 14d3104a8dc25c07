"""An operator's word that the repository is lost holds for the election that follows."""

import shutil

from harness import PATIENCE_S, PROGRAM, Payments, eventually


def test_an_election_follows_a_recovery_that_gave_the_archive_up(shard):
    shard.sql(Payments.TABLE)
    shard.await_replay()
    shard.kill("n3")
    eventually("n3 is out of the sync set", lambda: shard.status()["sync_set"] == ["n2"])
    shard.sql("INSERT INTO payments VALUES (1, 5)")
    shard.await_archive()
    shard.kill("n1", "n2")
    shard.run("cluster", "stop", "etcd")
    shutil.rmtree(shard.dir / "etcd")
    shard.run("cluster", "start", "etcd")
    shard.await_etcd()
    shard.run("cluster", "start", "n3")
    shard.await_state("n3", "catching_up")
    shard.run(
        "recover-etcd", "--without", "n1", "--without", "n2", "--without-repository", "--accept-data-loss"
    )
    assert shard.primary() == "n3"


def test_a_backup_waits_for_a_repository_that_is_away_at_its_start(lone_node, spawn, folder):
    lone_node.await_archive()
    (lone_node.dir / "repo").rename(lone_node.dir / "away")
    command = spawn("backup", PROGRAM, "backup", "create", *lone_node.flags)
    eventually("it says that it waits", lambda: "Waiting up to 10" in (folder / "backup.log").read_text())
    (lone_node.dir / "away").rename(lone_node.dir / "repo")
    assert command.wait(PATIENCE_S) == 0
