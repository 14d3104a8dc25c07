"""The last writes before a crash are not archived yet. If they are gone, the shard must notice."""

import os
import re
import shutil
from pathlib import Path

import pytest
from harness import eventually, sql
from unarchived_writes import (
    TABLE,
    crash,
    notices_damage_without_its_marks,
    repository_away,
    write_without_n3_and_crash,
)

PAY = "INSERT INTO payments (memo) VALUES ('the last payment') RETURNING id"
PAID = "SELECT id FROM payments"


@pytest.fixture
def marks(folder, monkeypatch):
    """On a disk that outlasts the power cut, and does not go back with the data."""
    monkeypatch.setenv("TIDELINE_MARK_DIR", str(folder / "marks"))
    return folder / "marks"


def pay_and_lose_power(lone_node, run_dir, copy_of_n1=None):
    conninfo = lone_node.conninfo()
    with repository_away(lone_node, copy_of_n1):
        paid = sql(conninfo, PAY)
        crash(lone_node, "n1")
    for file in run_dir.iterdir():
        file.unlink()
    return paid


def damage_payment(data_folder):
    [segment] = [file for file in data_folder.glob("log/*.log") if b"the last payment" in file.read_bytes()]
    segment.write_bytes(segment.read_bytes().replace(b"the last payment", b"the lost payment"))


def leads_after_a_start(lone_node, doubt):
    lone_node.run("cluster", "start", "n1")
    eventually("a decision", lambda: lone_node.status()["primary"] or doubt in lone_node.reason("n1"))
    return lone_node.status()["primary"]


def assure_that_it_is_the_newest(lone_node):
    advice = eventually("it asks", lambda: re.search("`touch (.*?)`", lone_node.reason("n1")))
    Path(advice[1]).touch()


def test_a_single_node_notices_damage_to_its_last_flush(lone_node, run_dir):
    lone_node.sql(TABLE)
    pay_and_lose_power(lone_node, run_dir)
    damage_payment(lone_node.dir / "n1")
    assert notices_damage_without_its_marks(lone_node)


def test_a_single_node_notices_an_older_folder_after_a_reboot(marks, lone_node, run_dir):
    lone_node.sql(TABLE)
    paid = pay_and_lose_power(lone_node, run_dir, "older")
    (lone_node.dir / "n1").rename(lone_node.dir / "newest")
    (lone_node.dir / "older").rename(lone_node.dir / "n1")
    assert not leads_after_a_start(lone_node, "on this machine, but its log ends")

    lone_node.run("cluster", "stop", "n1")
    shutil.rmtree(lone_node.dir / "n1")
    (lone_node.dir / "newest").rename(lone_node.dir / "n1")
    assert leads_after_a_start(lone_node, "older copy")
    assert lone_node.sql(PAID) == paid


def test_a_crashed_single_node_does_not_lead_on_a_machine_that_never_saw_it(marks, lone_node, run_dir):
    lone_node.sql(TABLE)
    pay_and_lose_power(lone_node, run_dir, "older")
    for gone in (marks, lone_node.dir / "n1"):
        gone.rename(gone.with_name("on-the-other-machine-" + gone.name))
    (lone_node.dir / "older").rename(lone_node.dir / "n1")
    assert not leads_after_a_start(lone_node, "another machine")
    lone_node.run("failover", "--accept-data-loss")
    assert lone_node.sql(PAID, node=lone_node.primary()) == []


def put_the_older_files_back(lone_node):
    """Into the same folder, as a snapshot of its volume does."""
    for file in [file for file in (lone_node.dir / "n1").rglob("*") if file.is_file()]:
        file.unlink()
    shutil.copytree(lone_node.dir / "older", lone_node.dir / "n1", dirs_exist_ok=True)


def test_a_crashed_single_node_does_not_lead_without_its_marks(lone_node, run_dir):
    lone_node.sql(TABLE)
    pay_and_lose_power(lone_node, run_dir, "older")
    put_the_older_files_back(lone_node)
    assert not leads_after_a_start(lone_node, "older copy")


def test_an_operators_word_replaces_a_lost_mark_once_and_costs_no_leap(lone_node, run_dir):
    lone_node.sql(TABLE)
    paid = []
    for _ in range(2):
        paid += pay_and_lose_power(lone_node, run_dir)
        assert not leads_after_a_start(lone_node, "TIDELINE_MARK_DIR")
        assure_that_it_is_the_newest(lone_node)
        assert lone_node.sql(PAID, node=lone_node.primary()) == paid
    assert paid == [(1,), (1025,)]


def test_a_stop_that_etcd_missed_lets_a_single_node_move_but_not_go_back(lone_node, run_dir):
    lone_node.sql(TABLE)
    paid = lone_node.sql(PAY)
    lone_node.await_archive()
    for name in ("etcd", "n1"):
        lone_node.run("cluster", "stop", name)
    shutil.rmtree(run_dir)
    shutil.copytree((lone_node.dir / "n1").rename(lone_node.dir / "older"), lone_node.dir / "n1")
    lone_node.run("cluster", "start", "etcd")
    assert leads_after_a_start(lone_node, "another machine")
    assert lone_node.sql(PAID) == paid

    shutil.rmtree(lone_node.dir / "older")
    pay_and_lose_power(lone_node, run_dir, "older")  # The copy still has the note of that stop.
    put_the_older_files_back(lone_node)
    assert not leads_after_a_start(lone_node, "older copy")


def test_nor_does_one_that_saved_alone_while_a_member_joined(lone_node, run_dir):
    lone_node.sql(TABLE)
    lone_node.run("node", "add", "n2", env={"TIDELINE_FAULTS": "log.sync=crash"}, check=False)
    lone_node.await_state("n2", "down")
    pay_and_lose_power(lone_node, run_dir, "older")  # The mark on disk goes too, as on another machine.
    (lone_node.dir / "n1").rename(lone_node.dir / "newest")
    (lone_node.dir / "older").rename(lone_node.dir / "n1")
    assert not leads_after_a_start(lone_node, "--accept-data-loss")


@pytest.mark.parametrize("witness", ["on this machine", "the archive holds"])
def test_a_newcomer_does_not_help_an_older_folder_to_lead(lone_node, run_dir, witness):
    shard = lone_node
    shard.sql(TABLE)
    shard.run("node", "add", "n2", env={"TIDELINE_FAULTS": "log.sync=crash"}, check=False)
    shard.await_state("n2", "down")
    shard.run("cluster", "stop", "n2")
    shard.await_archive()
    older_marks = {file: file.read_bytes() for file in run_dir.iterdir()}
    conninfo = shard.conninfo("n1")
    if witness == "on this machine":
        with repository_away(shard, "older"):
            sql(conninfo, PAY)
            crash(shard, "n1")
    else:
        shard.snapshot("n1", "older")
        sql(conninfo, PAY)
        shard.await_archive()
        crash(shard, "n1")
        for file, mark in older_marks.items():
            file.write_bytes(mark)
    put_the_older_files_back(shard)
    for name in ("n1", "n2"):
        shard.run("cluster", "start", name)

    def both_wait():
        return witness in shard.reason("n1") and "saved writes alone" in shard.reason("n2")

    eventually("a decision", lambda: shard.status()["primary"] or both_wait())
    assert not shard.status()["primary"]


def test_a_single_node_restarts_though_the_disk_of_its_mark_is_full(mount, marks, new_shard):
    mount(marks, "-t", "tmpfs", "-o", "size=1m", "tmpfs")
    lone_node = new_shard().up(standbys=0)
    lone_node.sql(TABLE)
    with pytest.raises(OSError, match="No space"):
        (marks / "other").write_bytes(bytes(2 << 20))
    crash(lone_node, "n1")
    assert leads_after_a_start(lone_node, "TIDELINE_MARK_DIR")
    paid = lone_node.sql(PAY)

    [mark] = marks.glob("*.mark")
    mark.rename(marks / "another")
    lone_node.run("cluster", "stop", "n1")
    assert not leads_after_a_start(lone_node, "TIDELINE_MARK_DIR")
    (marks / "other").unlink()
    assert lone_node.sql(PAID, node=lone_node.primary()) == paid


def test_a_mark_that_root_makes_belongs_to_the_owner_of_its_folder(as_root, folder, marks, new_shard):
    service = 54321
    folder.chmod(0o755)
    marks.mkdir(0o700)
    os.chown(marks, service, service)
    new_shard().up(standbys=0).sql(TABLE)
    assert [mark.stat().st_uid for mark in marks.iterdir()] == [service]


def test_a_damaged_mark_vouches_for_nothing(marks, lone_node, run_dir):
    lone_node.sql(TABLE)
    paid = pay_and_lose_power(lone_node, run_dir)
    [mark] = marks.iterdir()
    mark.write_bytes(b"garbage")
    assert not leads_after_a_start(lone_node, "remove that file")
    mark.unlink()
    assure_that_it_is_the_newest(lone_node)
    assert lone_node.sql(PAID, node=lone_node.primary()) == paid


@pytest.mark.parametrize(("damaged", "away"), [("n2", "n1"), ("n1", "n2")])
def test_a_failover_without_one_saver_is_refused_if_the_others_log_is_damaged(steady_shard, damaged, away):
    shard = steady_shard
    paid = write_without_n3_and_crash(shard, PAY)
    damage_payment(shard.dir / damaged)
    for name in (damaged, "n3"):
        shard.run("cluster", "start", name, check=False)
    eventually("it has read its log", lambda: shard.reason(damaged))
    shard.await_state("n3", "catching_up")
    assert shard.run("failover", "--without", away, check=False).returncode != 0
    shard.run("cluster", "start", away)
    shard.run("failover", "--to", away, check=False)  # It may have been elected already.
    assert shard.sql(PAID, node=shard.primary()) == paid


def test_a_forced_failover_that_crashed_excuses_no_folder_that_lacks_archived_writes(lone_node, run_dir):
    lone_node.sql(TABLE)
    lone_node.await_archive()
    lone_node.snapshot("n1", "older")
    paid = lone_node.sql(PAY)
    lone_node.await_archive()
    crash(lone_node, "n1")
    for mark in run_dir.iterdir():  # So it waits, though its log has all of the archive.
        mark.unlink()
    lone_node.run("cluster", "start", "n1", env={"TIDELINE_FAULTS": "election.claimed=crash"})
    eventually("n1 waits", lambda: "TIDELINE_MARK_DIR" in lone_node.reason("n1"))
    lone_node.run("failover", "--accept-data-loss", check=False)
    lone_node.await_state("n1", "down")
    lone_node.run("cluster", "stop", "n1")
    shutil.rmtree(lone_node.dir / "n1")
    (lone_node.dir / "older").rename(lone_node.dir / "n1")
    lone_node.run("cluster", "start", "n1")
    assert lone_node.sql(PAID, node=lone_node.primary()) == paid
