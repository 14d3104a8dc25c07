"""A shard whose machines have all booted may be a copy, and so spares the backups from before."""

import os

import pytest
from harness import STEADY, Payments, eventually, position
from test_second_repository import COUNT, complete, pay

EXPIRE = ("backup", "expire", "--keep", 1, "--grace", "0s")


def lose_memory(run_dir, name):
    for file in run_dir.glob(f"*-{name}-*"):
        file.unlink()


def await_stored_count(shard, name):
    """The file is made anew for each count."""
    file, seen = shard.dir / name / "repository-tally", set()
    eventually("it has stored a count", lambda: seen.add(file.read_bytes()) or len(seen) > 1)


def test_a_copy_of_whole_machines_leaves_the_originals_backups(lone_node, new_shard, run_dir):
    lone_node.sql(Payments.TABLE)
    own = lone_node.json("backup", "create")["id"]
    pay(lone_node, 1)
    await_stored_count(lone_node, "n1")
    lone_node.down()
    # The original stays off. Its copy boots, and finds every disk and machine as it was.
    lose_memory(run_dir, "n1")
    lone_node.run("cluster", "up")
    for number in (2, 3, 4):
        pay(lone_node, number)
        newest = lone_node.json("backup", "create")["id"]
    lone_node.run(*EXPIRE)
    assert complete(lone_node) == [own, newest]
    original = new_shard("original").up("--from-repo", lone_node.dir / "repo", "--timeline", 1, standbys=0)
    assert original.sql(COUNT) == [(1,)]

    (pin,) = eventually("status shows the pin", lambda: lone_node.status()["pins"])
    lone_node.run("backup", "unpin", pin["id"])
    lone_node.run(*EXPIRE)
    assert complete(lone_node) == [newest]


def test_machines_that_boot_in_turn_and_nodes_that_restart_pin_nothing(new_shard, run_dir):
    shard = new_shard().up(standbys=1, settings=[STEADY])
    shard.run("backup", "create")
    for name in ("n2", "n1"):
        await_stored_count(shard, name)
        shard.down()
        lose_memory(run_dir, name)
        shard.run("cluster", "up")
        newest = shard.json("backup", "create", "--from", "n2")["id"]
    shard.run(*EXPIRE)
    assert complete(shard) == [newest]


def test_a_pinned_backup_restores_with_its_pinned_log(lone_node, run_dir):
    own = lone_node.json("backup", "create")
    lone_node.sql("CREATE TABLE later (id int)")
    goal = lone_node.saved()
    lone_node.await_archive()
    await_stored_count(lone_node, "n1")
    lone_node.down()
    lose_memory(run_dir, "n1")
    lone_node.run("cluster", "up")
    for number in range(3):
        lone_node.sql(f"CREATE TABLE expires_{number} (id int)")
        lone_node.await_archive()
    lone_node.run("backup", "create")
    lone_node.run(*EXPIRE)
    for timeline in (["--timeline", 1], []):
        plan = lone_node.json("restore", "--dry-run", *timeline, "--backup", own["id"])
        assert position(plan["target_lsn"]) >= goal

    def is_listed(span):
        return position(span["from_lsn"]) <= position(own["end_lsn"]) and position(span["to_lsn"]) >= goal

    eventually("status has that span", lambda: any(map(is_listed, lone_node.status()["restorable_ranges"])))


@pytest.mark.parametrize("booted", [True, False])
def test_disks_that_only_0_5_0_ran_on_pin_after_a_boot(sample, booted):
    def recipe(shard):
        own = shard.json("backup", "create")["id"]
        await_stored_count(shard, "n1")
        return own

    old = sample("0.5.0", recipe)
    shard = old.install()
    if booted:
        os.utime(shard.dir / "n1/repository-tally", (1, 1))
    shard.run("cluster", "up")
    shard.run("backup", "create")
    shard.run(*EXPIRE)
    assert (old.noted in complete(shard)) == booted
