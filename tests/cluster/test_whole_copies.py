"""No command leaves a single copy of the pages, unless a flag says so."""

import harness
from harness import Payments, eventually


def names(shard):
    return [node["name"] for node in shard.status()["nodes"]]


def test_the_last_standby_goes_only_with_the_flag(new_shard):
    shard = new_shard().up(standbys=1, settings=[harness.STEADY])
    assert "--accept-one-copy" in shard.refusal("node", "remove", "n2")
    shard.run("node", "remove", "n2", "--accept-one-copy")
    shard.sql(Payments.TABLE)


def test_a_node_that_has_yet_to_copy_the_data_is_no_copy(new_shard, spawn):
    shard = new_shard().up(standbys=1, settings=[harness.STEADY])
    stuck = {"TIDELINE_FAULTS": "follow.before_stream=sleep:600000"}
    spawn("add", harness.PROGRAM, "node", "add", "n3", *shard.flags, env=stuck)
    eventually("n3 runs", lambda: "n3" in names(shard) and shard.node("n3")["state"] == "catching_up")
    try:
        for command in ("remove", "bar"):
            assert "all the data" in shard.refusal("node", command, "n2")
    finally:
        shard.kill("n3")


def test_a_removal_that_fails_halfway_saves_nothing_alone_beside_a_member(new_shard):
    shard = new_shard().up(standbys=1, settings=[harness.STEADY])
    shard.run("cluster", "stop", "n2")
    shard.run("cluster", "start", "n2", env={"TIDELINE_FAULTS": "sync_set.after_swap=crash"})
    shard.await_state("n2", "standby")
    shard.run("switchover", "--to", "n2")
    shard.await_state("n1", "standby")
    shard.kill("n1")
    shard.refusal("node", "remove", "n1", "--accept-one-copy")
    shard.await_state("n2", "down")
    assert (names(shard), shard.status()["sync_set"]) == (["n2"], [])
