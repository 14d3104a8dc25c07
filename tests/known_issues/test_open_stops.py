"""Faults after which writes stop until an operator acts."""

import pytest
from harness import STEADY, Payments, eventually
from known_issues import known_issue, shows_the_bug


def decided_primary(shard, wait):
    """Gives the primary, or None once `status` names that wait."""
    eventually("a decision", lambda: shard.status()["primary"] or wait in shard.run("status").stdout)
    return shard.status()["primary"]


@known_issue("after all nodes restart, an election waits for a machine that saved writes")
@pytest.mark.parametrize("machines", [[STEADY]], indirect=True)
def test_a_shard_restarts_unaided_without_its_primarys_machine(machines):
    machines.sql(Payments.TABLE)
    machines.await_sync_set("n2", "n3")
    machines.await_archive()
    machines.power_off("n1", "n2", "n3")
    for node in ("n2", "n3"):
        machines.start(node, "serve-etcd", "serve")
    primary = decided_primary(machines, "--without n1")
    with shows_the_bug():
        assert primary


@known_issue("with two nodes and no repository, a returning standby gets no seat in the sync set")
@pytest.mark.parametrize("machines", [[STEADY]], indirect=True)
def test_two_nodes_change_the_sync_set_without_the_repository(folder, machines):
    machines.await_archive()
    machines.await_sync_set("n2", "n3")
    machines.processes["n3", "serve"].kill()
    machines.await_sync_set("n2")
    (folder / "repo").rename(folder / "unmounted")
    machines.processes["n2", "serve"].kill()
    machines.start("n3", "serve")

    def is_seated():
        return "n3" in machines.status()["sync_set"]

    eventually("a decision", lambda: is_seated() or "or for the repository" in machines.run("status").stdout)
    seated = is_seated()
    with shows_the_bug():
        assert seated
