"""etcd forgets a change of roles, and those who saved writes under it are silent."""

import harness
from harness import Payments, eventually

PAID = "SELECT * FROM payments"


def start(shard, *names):
    for name in names:
        shard.run("cluster", "start", name)


def crash(shard, *names):
    shard.kill(*names)
    for name in names:
        shard.await_state(name, "down")


def test_a_removal_does_not_end_the_doubt_about_two_silent_members(new_shard):
    shard = new_shard().up(standbys=3, settings=[harness.STEADY])
    shard.sql(Payments.TABLE)
    shard.await_archive()
    shard.run("node", "bar", "n4")
    shard.await_sync_set("n2", "n3")
    shard.run("node", "unbar", "n4")
    shard.run("cluster", "stop", "etcd")
    shard.kill("n2", "n3")
    (shard.dir / "repo").rename(shard.dir / "unmounted")
    shard.kill("n1", "n4")  # For all that n2 and n3 can tell, these two saved a write first.
    for name in ("n1", "n2", "n3", "n4"):
        shard.run("cluster", "stop", name)
    start(shard, "etcd", "n2", "n3")
    for name in ("n2", "n3"):
        eventually("it waits", lambda name=name: "waiting for" in shard.reason(name))
    assert "n1" in shard.refusal("node", "remove", "n4")
    start(shard, "n1")
    shard.await_state("n4", "down")
    eventually("n4 can go", lambda: shard.run("node", "remove", "n4", check=False).returncode == 0)
    assert shard.sql(PAID, node=shard.primary()) == []
