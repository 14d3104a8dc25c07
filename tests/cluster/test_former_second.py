"""A second repository is given up while it has log that the first lacks."""

import shutil

import pytest
from harness import eventually, position, tideline
from test_one_repository_behind import with_second
from test_repository_reports import copy_of_stopped
from test_second_repository import COUNT, SMALL_LOG, pay, restored, write_until_present_log_is_deleted
from test_second_repository_mishaps import restart_with


def give_up_the_second_early(shard, folder, successor):
    """Gives the shard by its new settings, once its archive waits."""
    (shard.dir / "repo").rename(folder / "away")
    pay(shard, 1)
    write_until_present_log_is_deleted(shard)
    shard.run("cluster", "stop", "n1")
    (folder / "away").rename(shard.dir / "repo")
    node = restart_with(shard, second_repo=successor)
    pay(shard, 2)
    goal = shard.saved()

    def outcome():
        if "may still need log from" in str(shard.node("n1").get("archive_error")):
            return "waits"
        return position(shard.status()["archived_lsn"] or "0/0") >= goal

    assert eventually("the archive waits or goes on", outcome) == "waits"
    return node


def pin_of(node):
    (pin,) = eventually("status shows the pin", lambda: node.status()["pins"])
    return pin["id"]


@pytest.mark.parametrize("successor", ["", "empty", "old"])
def test_the_first_waits_for_log_that_only_the_former_second_has(new_shard, folder, successor):
    shard = with_second(new_shard, folder, *SMALL_LOG)
    if successor == "old":
        copy_of_stopped(shard, folder / "far", folder / "old")
    node = give_up_the_second_early(shard, folder, successor and folder / successor)
    assert str(folder / "far") in node.refusal("backup", "unpin", pin_of(node))

    config = shard.dir / "n1.toml"
    config.write_text(config.read_text().replace("second_repo = ", "# "))
    restart_with(shard).await_archive()
    shard.down()
    shutil.rmtree(folder / "far")
    assert restored(new_shard, "copy", shard.dir / "repo", "--without-other-repository").sql(COUNT) == [(2,)]


def test_the_archive_goes_on_once_the_former_second_is_declared_lost(new_shard, folder):
    shard = with_second(new_shard, folder, *SMALL_LOG)
    node = give_up_the_second_early(shard, folder, "")
    node.run("backup", "unpin", pin_of(node), "--without-second-repository")
    node.await_archive()
    node.run("backup", "create")
    tideline("restore", "--repo", shard.dir / "repo", "--into", folder / "restored")
