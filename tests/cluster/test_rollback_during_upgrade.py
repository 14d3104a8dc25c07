"""A rollback while a member still runs the last release."""

from harness import STEADY, running_release

from tests.cluster.test_upgrade import LAST_RELEASE, restart

ROLL_BACK = ("rollback", "n3", "--to-name", "good", "--yes")


def test_it_refuses_beside_an_old_member_which_follows_it_if_it_was_stopped(new_shard):
    with running_release(LAST_RELEASE):
        shard = new_shard().up(settings=[STEADY])
    for name in ("n3", "n1"):
        restart(shard, name)
    if shard.primary() != "n1":
        shard.run("switchover", "--to", "n1")
    shard.sql("CREATE TABLE payments (id bigserial)")
    shard.run("backup", "create")
    shard.run("restore-point", "good")
    undone = shard.sql("INSERT INTO payments DEFAULT VALUES RETURNING id")
    shard.await_replay()
    shard.await_state("n3", "standby")
    assert "n2 runs an older release" in shard.refusal(*ROLL_BACK)

    shard.run("cluster", "stop", "n2")
    shard.run(*ROLL_BACK)
    with running_release(LAST_RELEASE):
        shard.run("cluster", "start", "n2")
    shard.await_state("n2", "standby")
    assert shard.sql("TABLE payments", node="n2") == []

    # It drops the list of breaks when it writes the record.
    shard.run("status", "--wait", "90s")
    shard.run("switchover", "--to", "n2")
    shard.run("status", "--wait", "90s")
    shard.run("switchover", "--to", "n1")
    assert shard.sql("INSERT INTO payments DEFAULT VALUES RETURNING id") > undone
    shard.run("compare")
