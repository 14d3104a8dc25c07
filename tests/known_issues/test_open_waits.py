"""States in which 0.5.0 went on by itself, as its tests required, and the shard now waits."""

import contextlib
import signal

import pytest
from harness import STEADY, Payments, eventually
from known_issues import known_issue, shows_the_bug

PAY = "INSERT INTO payments VALUES (1, 5)"


def decided_sync_set(shard, wanted):
    """Gives the sync set once it is the wanted one, or `status` says that its change waits."""
    eventually(
        "a decision",
        lambda: shard.status()["sync_set"] == wanted or "back in time" in shard.run("status").stdout,
    )
    with contextlib.suppress(AssertionError):  # The doubt may pass.
        eventually("the change", lambda: shard.status()["sync_set"] == wanted, 3)
    return shard.status()["sync_set"]


@known_issue("after a power cut, an election waits for an absent member although the repository is there")
@pytest.mark.parametrize("machines", [[STEADY]], indirect=True)
def test_a_shard_restarts_unaided_without_one_machine(machines):
    machines.sql(Payments.TABLE)
    machines.await_archive()
    machines.power_off("n3")
    machines.await_sync_set("n2")
    machines.sql(PAY)
    machines.power_off("n1", "n2")
    for node in ("n1", "n2"):
        machines.start(node, "serve-etcd", "serve")
    eventually("a decision", lambda: machines.status()["primary"] or "n3, since" in machines.reason("n2"))
    with shows_the_bug():
        assert machines.status()["primary"]
    assert machines.sql("TABLE payments", node=machines.primary()) == [(1, 5)]


@known_issue("synchronous standbys that stop while etcd restarts cannot be removed without accepting a loss")
@pytest.mark.parametrize(("letters", "one_returns"), [("aaa", False), ("aabb", False), ("aaa", True)])
def test_standbys_that_are_lost_while_etcd_restarts_can_be_removed(new_shard, letters, one_returns):
    zones = [f"n{number}.zone={zone}" for number, zone in enumerate(letters, start=1)]
    shard = new_shard().up(standbys=len(letters) - 1, settings=[STEADY, *zones])
    shard.sql(Payments.TABLE)
    lost = [f"n{len(letters) - 1}", f"n{len(letters)}"]
    shard.await_sync_set(*lost)
    for name in ("etcd", *lost):
        shard.run("cluster", "stop", name)
    shard.run("cluster", "start", "etcd")
    eventually("etcd is back", lambda: shard.run("resume", check=False).returncode == 0)
    shard.await_sync_set(*lost)
    for name in lost[:1] if one_returns else lost:
        removal = shard.run("node", "remove", name, "--accept-one-copy", check=False)
        assert removal.returncode == 0 or "back in time" in removal.stderr, removal.stderr
        with shows_the_bug():
            assert removal.returncode == 0
    if one_returns:
        shard.run("cluster", "start", lost[1])
    shard.await_state("n1", "primary")
    shard.sql(PAY)


@known_issue("two or three of five members freeze while etcd restarts, and the others do not take over")
@pytest.mark.parametrize(("frozen", "repository"), [(["n2", "n3"], "away"), (["n2", "n3", "n4"], "there")])
def test_a_sync_set_that_freezes_while_etcd_restarts_is_replaced(new_shard, frozen, repository):
    shard = new_shard().up(standbys=4)
    shard.run("pause")
    shard.sql(Payments.TABLE)
    shard.await_archive()
    for name in ("n4", "n5"):
        shard.run("node", "bar", name)
    shard.await_sync_set("n2", "n3")
    spares = sorted({"n4", "n5"} - set(frozen))
    for name in spares:
        shard.run("node", "unbar", name)
    shard.run("cluster", "stop", "etcd")
    try:
        for name in frozen:
            shard.signal(name, signal.SIGSTOP)
        if repository == "away":
            (shard.dir / "repo").rename(shard.dir / "unmounted")
        shard.run("cluster", "start", "etcd")
        sync_set = decided_sync_set(shard, spares)
    finally:
        for name in frozen:
            shard.signal(name, signal.SIGCONT)
    with shows_the_bug():
        assert sync_set == spares
