"""Older disks, copies and mistaken places, beside a second repository."""

import shutil

from harness import STEADY, Payments, Shard, eventually, position
from test_second_repository import (
    COUNT,
    SMALL_LOG,
    await_second,
    pay,
    second_of,
    write_until_present_log_is_deleted,
)


def restart_with(shard, **places):
    shard.run("cluster", "stop", "n1")
    with open(shard.dir / "n1.toml", "a") as config:
        config.writelines(f'{key} = "{place}"\n' for key, place in places.items())
    shard.run("cluster", "start", "n1")
    shard.await_state("n1", "primary")
    return Shard("--config", shard.dir / "n1.toml")


def is_refused(shard, words):
    """Whether the second repository says so, rather than take the log."""
    goal = shard.saved()

    def outcome():
        second = second_of(shard)
        if words in (second["error"] or ""):
            return "refused"
        return position(second["archived_lsn"]) >= goal

    return eventually("it takes the log or refuses", outcome) == "refused"


def test_an_older_disk_does_not_pass_over_what_only_the_second_has(new_shard, folder, run_dir):
    shard = new_shard().up(standbys=0, settings=[f"second_repo={folder / 'far'}", STEADY])
    shard.sql(Payments.TABLE)
    shard.await_archive()
    await_second(shard)
    shard.snapshot("n1", "older")
    (shard.dir / "repo").rename(folder / "unmounted")
    pay(shard, 1)
    goal = shard.saved()
    eventually("the second has the log", lambda: position(second_of(shard)["archived_lsn"]) >= goal)
    shard.kill("n1")
    shard.await_state("n1", "down")
    shard.run("cluster", "stop", "n1")
    shutil.rmtree(run_dir)
    shutil.rmtree(shard.dir / "n1")
    (shard.dir / "older").rename(shard.dir / "n1")
    (folder / "unmounted").rename(shard.dir / "repo")

    shard.run("cluster", "start", "n1")
    eventually("it decides", lambda: shard.status()["primary"] or "is an older copy" in shard.reason("n1"))
    assert not shard.status()["primary"]
    shard.run("failover", "--accept-data-loss")
    assert shard.sql(COUNT) == [(1,)]


def test_the_first_by_another_name_is_no_second(lone_node, folder):
    lone_node.sql(Payments.TABLE)
    lone_node.await_archive()
    (folder / "far").symlink_to(lone_node.dir / "repo")
    node = restart_with(lone_node, second_repo=folder / "far")
    node.await_archive()
    pay(lone_node, 1)
    assert is_refused(node, "is the first repository by another name")


def test_the_second_goes_with_another_first_only_on_an_operators_word(new_shard, folder):
    """A copy of the shard that was given its own `repo` looks just like this."""
    shard = new_shard().up(standbys=0, settings=[f"second_repo={folder / 'far'}"])
    shard.sql(Payments.TABLE)
    shard.run("backup", "create")
    await_second(shard)
    eventually("the second has its pin", lambda: shard.json("backup", "list", "--second")[0].get("pins"))
    node = restart_with(shard, repo=folder / "another")
    node.run("backup", "init")
    pay(shard, 1)
    assert is_refused(node, "If this shard is a copy")
    eventually("a claim is refused too", lambda: "If this shard is a copy" in node.refusal("backup", "claim"))

    node.run("backup", "init", "--second")
    await_second(node)


def test_a_backlog_of_small_chunks_is_copied_without_a_wait_for_each(new_shard, folder):
    shard = new_shard().up(standbys=0, settings=SMALL_LOG)
    shard.sql(Payments.TABLE)
    for each in range(40):
        pay(shard, each)
        shard.await_archive()
    write_until_present_log_is_deleted(shard)
    shard.run("settings", "set", "archive_interval=4s")
    await_second(restart_with(shard, second_repo=folder / "far"))
