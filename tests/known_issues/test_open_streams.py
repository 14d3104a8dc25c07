"""Open bugs of slots and subscriptions."""

from known_issues import known_issue, shows_the_bug


@known_issue("a slot is forgotten with the log that an accepted loss gives up")
def test_a_slot_outlasts_the_loss_of_its_creation(steady_shard):
    shard = steady_shard
    shard.await_replay()
    shard.run("backup", "create")
    shard.sql("SELECT pg_create_logical_replication_slot('older', 'pgoutput')")
    shard.await_replay()
    shard.kill("n3")
    shard.await_sync_set("n2")
    (shard.dir / "repo").rename(shard.dir / "away")
    shard.sql("SELECT pg_create_logical_replication_slot('younger', 'pgoutput')")
    shard.kill("n2", "n1")
    (shard.dir / "away").rename(shard.dir / "repo")
    shard.run("cluster", "start", "n3")
    shard.await_state("n3", "catching_up")
    shard.run("failover", "--accept-data-loss")
    for name in ("n1", "n2"):
        shard.run("node", "remove", name, "--accept-one-copy")
    shard.primary()
    slots = shard.sql("SELECT slot_name FROM pg_replication_slots ORDER BY 1")
    with shows_the_bug():
        assert slots == [("older",), ("younger",)]
