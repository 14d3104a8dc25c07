"""A slot whose creation is given up stays, as lost."""

import pytest
from harness import STEADY, eventually, free_ports
from test_slots import PUBLISHED, assert_lost_and_replaceable, create_slot
from unarchived_writes import go_back_without_the_repository, take_snapshots

SLOTS = "SELECT slot_name, invalidation_reason FROM pg_replication_slots"


def test_a_slot_outlasts_an_accepted_loss_of_its_creation(new_shard, monkeypatch):
    monkeypatch.setenv("TIDELINE_FAULTS", "archive.before_chunk=fail")
    shard = new_shard().up(settings=[STEADY])
    shard.sql(PUBLISHED)
    shard.await_replay()
    shard.kill("n3")
    shard.await_sync_set("n2")
    create_slot(shard)
    shard.kill("n2", "n1")
    shard.run("cluster", "start", "n3")
    shard.await_state("n3", "catching_up")
    shard.run("failover", "--accept-data-loss")
    for name in ("n1", "n2"):
        shard.run("node", "remove", name, "--accept-one-copy")
    shard.primary()
    assert eventually("it shows", lambda: shard.sql(SLOTS)) == [("s", "history_changed")]
    assert_lost_and_replaceable(shard)


@pytest.mark.parametrize(("restarts_before", "restarts_after"), [(1, 0), (2, 0), (1, 1)])
def test_so_it_does_if_its_timelines_number_is_used_again(lone_node, restarts_before, restarts_after):
    def restart(times):
        for _ in range(times):
            lone_node.run("cluster", "stop", "n1")
            lone_node.run("cluster", "start", "n1")
            lone_node.primary()

    lone_node.sql(PUBLISHED)
    take_snapshots(lone_node)
    restart(restarts_before)
    create_slot(lone_node)
    go_back_without_the_repository(lone_node)
    restart(restarts_after)
    (lone_node.dir / "repo").unlink()
    (lone_node.dir / "away").rename(lone_node.dir / "repo")
    create_slot(lone_node, "other")  # This waits for a pulse.
    assert ("s", "history_changed") in lone_node.sql(SLOTS)


def test_a_restored_shard_has_the_younger_slots_as_lost(lone_node, new_shard):
    lone_node.sql(PUBLISHED)
    lone_node.run("backup", "create")
    lone_node.run("restore-point", "good")
    create_slot(lone_node)
    restored = new_shard("restored")
    restored.up("--from-repo", lone_node.dir / "repo", "--to-name", "good", standbys=0)
    assert restored.sql(SLOTS) == [("s", "history_changed")]
    assert_lost_and_replaceable(restored)


def test_a_younger_slot_does_not_hinder_a_read_only_copy(lone_node, tmp_path):
    lone_node.sql("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    lone_node.run("backup", "create")
    lone_node.run("restore-point", "good")
    create_slot(lone_node)
    lone_node.sql("DELETE FROM t")
    found = lone_node.json(
        "salvage", "t", "--to-name", "good", "--work-dir", tmp_path, "--port", free_ports()
    )
    assert [table["rows"] for table in found["tables"]] == [1]


def test_a_standby_that_began_as_a_restore_brings_no_dropped_slot_back(new_shard):
    shard = new_shard().up(settings=[STEADY])
    create_slot(shard)
    shard.run("backup", "create")
    shard.run("cluster", "stop", "n3")
    (shard.dir / "n3").rename(shard.dir / "old-disk")
    shard.run("restore", "--into", shard.dir / "n3")
    shard.run("cluster", "start", "n3", check=False)
    eventually("it asks for a resync", lambda: "tideline resync" in shard.reason("n3"))
    shard.run("resync", "n3")
    shard.await_state("n3", "standby")
    shard.sql("SELECT pg_drop_replication_slot('s')")
    shard.await_replay()
    eventually("it may lead", lambda: shard.node("n3")["trusted"])
    shard.run("switchover", "--to", "n3")
    assert shard.sql(SLOTS, node="n3") == []
