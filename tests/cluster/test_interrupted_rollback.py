"""A rollback that is cut short changes nothing until the shard has decided, and is finished from then on."""

import signal
import subprocess

import pytest
from harness import PROGRAM, Payments, eventually

from tests.cluster.test_rollback_mishaps import PAID, ROLL_BACK, make_a_mistake


def begin_rollback(shard, leader):
    words = [PROGRAM, "rollback", leader, "--to-name", "good", "--yes", *shard.flags]
    return subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_a_signal_leaves_the_shard_as_it_was(steady_shard, number):
    shard = steady_shard
    shard.run("cluster", "stop", "n3")
    # It waits, with its pages staged, until it notices the interruption.
    shard.run("cluster", "start", "n3", env={"TIDELINE_FAULTS": "rollback.goes_on=fail"})
    shard.await_state("n3", "standby")
    shard.sql(Payments.TABLE)
    shard.run("backup", "create")
    shard.run("restore-point", "good")
    shard.sql("INSERT INTO payments VALUES (1, 1)")

    def staging():  # It refuses while a node stalls.
        command = begin_rollback(shard, "n3")
        eventually("it stages", lambda: command.poll() is not None or (shard.dir / "n3/rollback").exists())
        return command.poll() is None and command

    command = eventually("it has begun", staging)
    command.send_signal(number)
    assert "The shard was not rolled back" in command.communicate()[1]
    assert command.returncode != 0
    shard.await_state("n3", "standby")
    shard.primary()
    assert shard.sql("SELECT id FROM payments") == [(1,)]


@pytest.mark.parametrize("part", ["log", "pages"])
def test_its_leader_waits_for_a_volume_that_is_not_mounted_yet(steady_shard, part):
    shard, point = steady_shard, steady_shard.dir / "n3" / part
    make_a_mistake(shard, "rollback.pages_back=crash")
    assert "The rollback is recorded" in shard.heard(*ROLL_BACK).stderr
    shard.run("cluster", "stop", "n3")
    point.rename(shard.dir / "volume")
    point.mkdir()
    shard.run("cluster", "start", "n3", check=False)
    eventually("it waits", lambda: "mount that" in shard.reason("n3"))
    assert not list(point.iterdir())
    (shard.dir / "volume").rename(point)
    shard.await_state("n3", "primary")
    assert shard.sql(PAID) == [(1,)]


def crash_rollback_to_restored_folder(shard, fault):
    make_a_mistake(shard)
    shard.sql("INSERT INTO payments VALUES (2, 1)")
    shard.await_archive()
    for name in ("n3", "n2", "n1"):
        shard.run("cluster", "stop", name)
    shard.run("restore", "--reuse", "--to-name", "good", "--into", shard.dir / "n3")
    done = shard.run("rollback", "n3", "--yes", env={"TIDELINE_FAULTS": f"{fault}=crash"}, check=False)
    assert done.returncode == -signal.SIGKILL


def test_a_restored_folder_whose_rollback_was_not_recorded_never_leads(steady_shard):
    shard = steady_shard
    crash_rollback_to_restored_folder(shard, "rollback.before_record")
    shard.run("cluster", "stop", "etcd")  # So the election must hear every member.
    for name in ("etcd", "n3"):
        shard.run("cluster", "start", name, check=False)
    eventually("it keeps out", lambda: "was restored to" in shard.reason("n3"))
    for name in ("n2", "n1"):
        shard.run("cluster", "start", name, check=False)
    shard.run("resync", "n3")
    shard.await_state("n3", "standby")
    assert shard.sql(PAID) == shard.sql(PAID, node="n3") == [(2,)]


@pytest.mark.parametrize("fault", ["rollback.before_record", "rollback.after_record", "rollback.started"])
def test_a_rollback_to_a_restored_folder_can_be_repeated(steady_shard, fault):
    shard = steady_shard
    crash_rollback_to_restored_folder(shard, fault)
    shard.run("rollback", "n3", "--yes")
    for name in ("n1", "n2", "n3"):
        shard.run("cluster", "start", name, check=False)
    shard.await_state("n3", "primary")
    assert shard.sql(PAID) == [(1,)]
