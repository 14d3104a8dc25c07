"""A signal stops `tideline rollback` until the shard has decided."""

import signal
import subprocess

import pytest
from harness import PROGRAM, Payments, eventually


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
