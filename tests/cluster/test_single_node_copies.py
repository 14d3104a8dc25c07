"""A single node's last writes are on one disk. After a crash, its machine still knows how far they went."""

import os
import shutil
import signal

import pytest
from harness import eventually, sql
from unarchived_writes import TABLE, crash, notices_damage_without_its_marks, repository_away

PAID = "SELECT id FROM payments"


def crash_after_an_unarchived_payment(lone_node, before=lambda: None, later_payments=0):
    lone_node.sql("CREATE TABLE payments (id int, memo text)")
    lone_node.await_archive()
    before()
    (lone_node.dir / "repo").rename(lone_node.dir / "disk")
    conninfo = lone_node.conninfo()
    pid = lone_node.pid("n1")
    sql(conninfo, "INSERT INTO payments VALUES (1, 'the last payment')")
    for _ in range(later_payments):
        sql(conninfo, "INSERT INTO payments VALUES (2, 'another')")
    os.kill(pid, signal.SIGKILL)
    lone_node.await_state("n1", "down")
    lone_node.run("cluster", "stop", "n1")
    (lone_node.dir / "disk").rename(lone_node.dir / "repo")


def start_and_await_decision(lone_node, words):
    """Gives the primary, if there is one."""
    lone_node.run("cluster", "start", "n1")
    eventually("a decision", lambda: lone_node.status()["primary"] or words in lone_node.reason("n1"))
    return lone_node.status()["primary"]


def put_in_place(lone_node, folder, former_goes_to):
    (lone_node.dir / "n1").rename(lone_node.dir / former_goes_to)
    (lone_node.dir / folder).rename(lone_node.dir / "n1")


@pytest.mark.parametrize("remedy", ["the newest folder", "accepting the loss"])
def test_a_copy_of_a_crashed_single_node_does_not_lead_at_its_address(lone_node, remedy):
    crash_after_an_unarchived_payment(lone_node, before=lambda: lone_node.snapshot("n1", "copy"))
    put_in_place(lone_node, "copy", former_goes_to="newest")
    assert not start_and_await_decision(lone_node, "older copy")

    if remedy == "the newest folder":
        lone_node.run("cluster", "stop", "n1")
        put_in_place(lone_node, "newest", former_goes_to="copy")
        lone_node.run("cluster", "start", "n1")
    else:
        assert "--accept-data-loss" in lone_node.refusal("failover")
        lone_node.run("failover", "--accept-data-loss")
    assert lone_node.sql(PAID, node=lone_node.primary()) == ([(1,)] if remedy == "the newest folder" else [])


@pytest.mark.parametrize(
    "older", ["log", "log control* lock", "pages position* patches", "pages position* patches control* lock"]
)
def test_an_older_copy_of_a_part_of_its_folder_is_noticed_after_a_reboot(lone_node, run_dir, older):
    crash_after_an_unarchived_payment(lone_node, before=lambda: lone_node.snapshot("n1", "copy"))
    for pattern in older.split():
        for part in (lone_node.dir / "n1").glob(pattern):
            shutil.rmtree(part) if part.is_dir() else part.unlink()
        for part in (lone_node.dir / "copy").glob(pattern):
            part.rename(lone_node.dir / "n1" / part.name)
    for file in run_dir.iterdir():
        if file.suffix != ".mark":
            file.unlink()
    lone_node.run("cluster", "start", "n1")

    def refuses():
        return lone_node.node("n1")["state"] == "unusable" or "older copy" in lone_node.reason("n1")

    eventually("a decision", lambda: lone_node.status()["primary"] or refuses())
    assert refuses() or lone_node.sql(PAID) == [(1,)]


def test_a_copy_does_not_lead_although_etcd_went_back_with_it(lone_node):
    def copy_both_and_restart():
        lone_node.down()
        for name in ("n1", "etcd"):
            shutil.copytree(lone_node.dir / name, lone_node.dir / f"older-{name}")
        shutil.copytree(lone_node.dir / "repo", lone_node.dir / "older-repo")
        lone_node.run("cluster", "up")

    crash_after_an_unarchived_payment(lone_node, before=copy_both_and_restart)
    lone_node.down()
    for name in ("n1", "etcd", "repo"):
        shutil.rmtree(lone_node.dir / name)
        (lone_node.dir / f"older-{name}").rename(lone_node.dir / name)
    lone_node.run("cluster", "start", "etcd")
    assert not start_and_await_decision(lone_node, "older copy")


def test_damage_in_a_single_nodes_last_log_does_not_pass_for_a_torn_tail(lone_node):
    crash_after_an_unarchived_payment(lone_node)
    damage_payment(lone_node)
    assert not start_and_await_decision(lone_node, "damaged")


def test_damage_before_the_last_flush_is_noticed_after_a_reboot(lone_node, run_dir):
    crash_after_an_unarchived_payment(lone_node, later_payments=1)
    damage_payment(lone_node)
    for file in run_dir.iterdir():
        file.unlink()
    assert notices_damage_without_its_marks(lone_node)


def damage_payment(lone_node):
    [segment] = [file for file in (lone_node.dir / "n1/log").glob("*") if holds_payment(file)]
    segment.write_bytes(segment.read_bytes().replace(b"the last payment", b"the lost payment"))


def holds_payment(file):
    return file.is_file() and b"the last payment" in file.read_bytes()


def test_a_single_node_waits_while_it_cannot_keep_its_position(lone_node, run_dir):
    lone_node.run("cluster", "stop", "n1")
    assert [file.suffix for file in run_dir.glob("saved-*")] == [".mark"]  # None is left in memory.
    shutil.rmtree(run_dir)
    run_dir.touch()
    assert not start_and_await_decision(lone_node, "TIDELINE_RUN_DIR")
    run_dir.unlink()
    lone_node.primary()


def test_a_shard_with_standbys_keeps_no_position(shard, run_dir):
    eventually("the first primary's is gone", lambda: not list(run_dir.glob("saved-*")))


def test_a_restored_node_leads_after_a_crash_before_its_first_log_was_archived(
    lone_node, new_shard, monkeypatch
):
    lone_node.sql("CREATE TABLE payments (id int)")
    lone_node.run("backup", "create")
    lone_node.down()
    monkeypatch.setenv("TIDELINE_FAULTS", "archive.before_chunk=fail")
    restored = new_shard("restored").up("--from-repo", lone_node.dir / "repo", standbys=0)
    monkeypatch.delenv("TIDELINE_FAULTS")
    restored.sql("INSERT INTO payments VALUES (1)")
    repo = restored.dir / "repo"
    eventually("its archiver has begun", lambda: list(repo.glob("log/*/history")))
    earlier = set(repo.glob("pulses/*"))
    eventually("it leaves another pulse", lambda: set(repo.glob("pulses/*")) - earlier)
    restored.kill("n1")
    restored.await_state("n1", "down")
    restored.run("cluster", "stop", "n1")

    assert start_and_await_decision(restored, "older copy") == "n1"
    assert restored.sql(PAID) == [(1,)]


def test_a_shard_with_standbys_starts_without_a_folder_for_marks(new_shard, run_dir):
    run_dir.rmdir()
    run_dir.touch()
    new_shard().up().sql("CREATE TABLE payments (id int)")


def test_a_survivor_without_a_folder_for_marks_saves_nothing_once_it_is_alone(new_shard, run_dir):
    shard = new_shard().up(standbys=1)
    shard.sql("CREATE TABLE payments (id int)")
    shard.await_archive()
    crash(shard, "n1")
    shutil.rmtree(run_dir)
    run_dir.touch()
    shard.run("failover", "--accept-data-loss")
    shard.run("node", "remove", "n1", "--accept-one-copy")
    eventually("commits wait", lambda: "TIDELINE_RUN_DIR" in shard.run("status").stdout)
    run_dir.unlink()
    shard.sql("INSERT INTO payments VALUES (1)", node=shard.primary())
    assert list(run_dir.glob("saved-*.mark"))


def test_a_single_node_whose_disk_is_lost_keeps_just_its_archived_writes(lone_node, new_shard):
    pay = "INSERT INTO payments DEFAULT VALUES RETURNING id"
    lone_node.sql(TABLE)
    archived = lone_node.sql(pay)
    lone_node.run("backup", "create")
    conninfo = lone_node.conninfo()
    with repository_away(lone_node):
        sql(conninfo, pay)
        crash(lone_node, "n1")
    shutil.rmtree(lone_node.dir / "n1")
    restored = new_shard("restored").up("--from-repo", lone_node.dir / "repo", standbys=0)
    assert restored.sql(PAID) == archived
