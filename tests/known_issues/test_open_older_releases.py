"""Open bugs in what older releases have stored."""

from harness import STEADY
from known_issues import known_issue, shows_the_bug
from unarchived_writes import write_without_n3_and_crash

from tests.cluster.test_slots import create_slot


@known_issue("0.5.0 names a slot only in its log")
def test_a_slot_of_0_5_0_outlasts_the_loss_of_its_log(sample):
    def recipe(shard):
        create_slot(shard, "older")
        write_without_n3_and_crash(shard, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")

    shard = sample("0.5.0", recipe, standbys=2, settings=[STEADY]).install()
    shard.run("cluster", "start", "n3")
    shard.await_state("n3", "catching_up")
    shard.run("failover", "--accept-data-loss")
    for name in ("n1", "n2"):
        shard.run("node", "remove", name, "--accept-one-copy")
    slots = shard.sql("SELECT slot_name FROM pg_replication_slots", node=shard.primary())
    assert ("older",) in slots
    with shows_the_bug():
        assert ("s",) in slots
