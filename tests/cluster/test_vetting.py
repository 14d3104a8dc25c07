"""The upgrade itself mends or refuses what the bugs of 0.5.0 and earlier have left behind."""

import json
import os
import shutil
import time

from control_file import begin_log_at_redo, forget_version_digests
from harness import STEADY, eventually, position, running_release, tideline
from test_second_repository import await_second, complete, secret
from test_wrong_standby import falsify

PAGE = 8192
QUIET_S = 10  # Twice the cleaner's pause before it wipes old versions.
BALANCE = "SELECT balance FROM account"


def await_vetted_repository(shard):
    eventually("the repository is vetted", (shard.dir / "repo/vetted").exists)


def open_account(shard):
    shard.sql("CREATE TABLE account (balance int, note text)")
    shard.sql("INSERT INTO account VALUES (100, 'the only row')")


def write_pages(shard, node):
    """Gives the node's page file, and the place of the row in it."""
    shard.await_replay()
    shard.run("backup", "create", "--from", node, "--checkpoint-spread", "1ms")
    file = shard.dir / node / "pages/000000.pages"
    return file, file.read_bytes().index(b"the only row") // PAGE * PAGE


def await_clean_up(shard):
    """No command may pace this, since each adds to the audit trail, and so to the log."""
    first_seen = {}

    def is_idle():
        asked_at = time.monotonic()
        return asked_at - first_seen.setdefault(shard.saved(), time.monotonic()) > QUIET_S

    eventually("clean-up is over", is_idle)


def lose_a_write_without_trace(shard, *nodes):
    """Leaves those nodes stopped with a balance of 100 for 150, in the folders of an earlier release."""
    open_account(shard)
    old = {}
    for node in nodes:
        file, place = write_pages(shard, node)
        old[node] = file.read_bytes()[place : place + PAGE]
    shard.sql("UPDATE account SET balance = 150")
    await_clean_up(shard)
    for node, (file, place) in {node: write_pages(shard, node) for node in nodes}.items():
        shard.run("cluster", "stop", node)
        with file.open("r+b") as opened:
            os.pwrite(opened.fileno(), old[node], place)
        for versions in (shard.dir / node).glob("position*"):
            versions.unlink()
        forget_version_digests(shard.dir / node)
        (shard.dir / node / "pages-vetted").unlink(missing_ok=True)


def test_a_page_that_was_lost_with_its_version_is_mended_before_the_standby_serves(new_shard):
    shard = new_shard().up(settings=[STEADY, "page_check_interval=0s"])
    lose_a_write_without_trace(shard, "n2")
    shard.run("cluster", "start", "n2", check=False)
    shard.await_state("n2", "standby")
    assert shard.sql(BALANCE, node="n2") == [(150,)]


def with_both_standbys_held_back(new_shard):
    shard = new_shard().up(settings=[STEADY, "page_check_interval=0s"])
    lose_a_write_without_trace(shard, "n2", "n3")
    for node in ("n2", "n3"):
        tideline("cluster", "start", node, "--dir", shard.dir, check=False)
    for node in ("n2", "n3"):
        eventually("it is held back", lambda node=node: f"resync {node}" in shard.reason(node))
    return shard


def test_two_standbys_that_lack_a_change_do_not_outvote_the_primary(new_shard):
    shard = with_both_standbys_held_back(new_shard)
    assert "no node serves" in shard.refusal("switchover")
    shard.sql("CREATE TABLE saved_meanwhile (id int)")
    for node in ("n2", "n3"):
        shard.run("resync", node)
        assert shard.sql(BALANCE, node=node) == [(150,)]


def await_refusal_to_lead(shard, advice):
    def is_settled():
        assert not shard.status()["primary"]
        return all(advice in shard.reason(node) for node in ("n2", "n3"))

    eventually("both standbys decline", is_settled)


def test_a_standby_whose_pages_differ_is_not_elected(new_shard):
    shard = with_both_standbys_held_back(new_shard)
    shard.sql("CREATE TABLE saved_meanwhile (id int)")
    shard.kill("n1")
    eventually("it is gone", lambda: shard.node("n1")["state"] == "down")
    await_refusal_to_lead(shard, "pages differed")
    assert "pages differed" in shard.refusal("failover", "--to", "n2", "--yes")
    shard.run("cluster", "start", "n1", check=False)
    assert shard.primary() == "n1"
    assert shard.sql(BALANCE) == [(150,)]


def rolled_back_and_comparing(new_shard, *nodes):
    shard = new_shard().up(settings=[STEADY])
    open_account(shard)
    shard.run("restore-point", "good")
    shard.sql("UPDATE account SET balance = 0")
    shard.run("rollback", "--to-name", "good", "--yes")
    shard.run("status", "--wait", "90s")
    if shard.primary() != "n1":
        shard.run("switchover", "--to", "n1")
    for node in nodes:
        shard.run("cluster", "stop", node)
        (shard.dir / node / "pages-vetted").unlink()
        shard.run("cluster", "start", node, env={"TIDELINE_FAULTS": "vetting.step=fail"}, check=False)
    for node in nodes:
        eventually("it compares", lambda node=node: "comparing its pages" in shard.reason(node))
    return shard


def test_a_plain_failover_takes_a_standby_that_has_passed_over_one_with_a_longer_log(new_shard):
    shard = rolled_back_and_comparing(new_shard, "n2")
    shard.run("pause")
    shard.run("cluster", "stop", "n3")
    shard.sql("UPDATE account SET balance = 150")
    shard.run("cluster", "stop", "n1")
    shard.run("cluster", "start", "n3", check=False)
    eventually("n3 has opened its log", lambda: position(shard.node("n3")["flushed_lsn"] or "0/0"))
    assert position(shard.node("n2")["flushed_lsn"]) > position(shard.node("n3")["flushed_lsn"])
    shard.run("failover", "--without", "n1", "--yes")
    assert shard.primary() == "n3"
    assert shard.sql(BALANCE, node="n3") == [(150,)]


def test_after_a_rollback_only_an_operator_elects_a_standby_that_is_not_compared_yet(new_shard):
    shard = rolled_back_and_comparing(new_shard, "n2", "n3")
    shard.sql("UPDATE account SET balance = 150")
    shard.kill("n1")
    eventually("it is gone", lambda: shard.node("n1")["state"] == "down")
    await_refusal_to_lead(shard, "failover --to")
    assert "have not been compared" in shard.refusal("failover", "--yes")
    shard.run("failover", "--to", "n2", "--yes")
    shard.await_state("n2", "primary")
    assert shard.sql(BALANCE, node="n2") == [(150,)]


def test_a_primary_with_a_stale_block_gives_way_and_is_mended(new_shard):
    shard = new_shard().up(settings=[STEADY, "page_check_interval=0s"])
    open_account(shard)
    await_clean_up(shard)
    file, _ = write_pages(shard, "n1")
    shard.down()
    falsify(file, b"the only row", b"a stale text")
    (shard.dir / "n1/pages-vetted").unlink(missing_ok=True)
    shard.run("cluster", "up", check=False)
    eventually("it is vetted", (shard.dir / "n1/pages-vetted").exists)
    eventually("it serves", lambda: shard.node("n1")["state"] == "standby")
    assert shard.sql("SELECT note FROM account", node="n1") == [("the only row",)]


def miss_a_rollback(shard):
    """n3 loses the changes that only its patches hold, and a backup is taken from it."""
    open_account(shard)
    write_pages(shard, "n3")
    shard.run("cluster", "stop", "n3")
    shard.run("cluster", "start", "n3")
    shard.sql("UPDATE account SET balance = 150")
    await_clean_up(shard)
    shard.run("restore-point", "good")
    shard.run("restore-point", "later")
    saved = shard.saved()
    eventually("that is in a patch", lambda: position(shard.node("n3").get("redo_lsn") or "0/0") >= saved)
    shard.kill("n3")
    shard.run("cluster", "stop", "n3")
    begin_log_at_redo(shard.dir / "n3")
    shard.run("rollback", "--to-name", "good", "--yes")
    shard.run("cluster", "start", "n3")
    shard.await_state("n3", "standby")
    assert shard.sql(BALANCE, node="n3") == [(100,)]
    sound = shard.json("backup", "create", "--from", shard.primary())["id"]
    return sound, shard.json("backup", "create", "--from", "n3")["id"]


def test_neither_a_spoiled_standby_nor_its_backup_gives_a_wrong_balance(sample, new_shard):
    stored = sample("0.5.0", miss_a_rollback, standbys=2, settings=[STEADY, "redo_time=1s"])
    sound, spoiled = stored.noted
    shard = stored.install()
    shard.run("cluster", "up", check=False)
    shard.await_state("n3", "standby")
    assert shard.sql(BALANCE, node="n3") == [(150,)]

    await_vetted_repository(shard)
    assert sound in complete(shard)
    assert spoiled not in complete(shard)
    assert "lacks the change" in shard.refusal("restore", "--dry-run", "--backup", spoiled)
    assert "lacks the change" in shard.refusal("backup", "verify", "--work-dir", shard.dir)
    assert shard.json("backup", "create", "--incremental")["parent"] != spoiled
    shard.run("backup", "create")
    shard.run("backup", "expire", "--keep", 1, "--grace", "0s")
    assert not (shard.dir / "repo/backups" / spoiled).exists()


def test_a_spoiled_primary_does_not_vouch_for_its_own_backup(sample):
    stored = sample("0.5.0", miss_a_rollback, standbys=2, settings=[STEADY, "redo_time=1s"])
    sound, spoiled = stored.noted
    shard = stored.install()
    with running_release("0.6.0"):
        shard.run("cluster", "up")
        shard.run("switchover", "--to", "n3")
        assert shard.sql(BALANCE) == [(100,)]
        shard.down()
    shard.run("cluster", "up", env={"TIDELINE_FAULTS": "vetting.step=sleep:4000@1"}, check=False)
    await_vetted_repository(shard)
    assert sound in complete(shard)
    assert spoiled not in complete(shard)


def test_a_backup_that_is_found_spoiled_after_its_copy_is_set_aside_in_the_second_too(new_shard, folder):
    shard = new_shard().up(standbys=0, settings=[f"second_repo={folder / 'second'}"])
    spoiled = shard.json("backup", "create")["id"]
    await_second(shard)
    (shard.dir / "repo/backups" / spoiled / "spoiled").touch()
    sound = shard.json("backup", "create")["id"]
    eventually("only the sound one is left", lambda: complete(shard, "--second") == [sound])


def test_a_folder_that_is_not_vetted_gives_a_restore_no_pages(lone_node):
    def has_written_pages_at_rest():
        write_pages(lone_node, "n1")
        last = lone_node.json("backup", "list")[-1]
        return last["start_lsn"] == last["end_lsn"]

    open_account(lone_node)
    # A page that clean-up changes during the checkpoint is ahead of it, and no restore keeps such pages.
    eventually("a checkpoint during which nothing is logged", has_written_pages_at_rest)
    lone_node.await_archive()
    lone_node.run("cluster", "stop", "n1")
    old = shutil.copytree(lone_node.dir / "n1", lone_node.dir / "old")
    (old / "pages-vetted").unlink(missing_ok=True)
    assert "Kept " in lone_node.run("restore", "--reuse", "--into", lone_node.dir / "n1").stderr
    assert "Kept " not in lone_node.run("restore", "--reuse", "--into", old).stderr


def leave_edits_unwritten(shard):
    open_account(shard)
    write_pages(shard, "n1")
    shard.sql("UPDATE account SET note = 'the same row'")


def test_a_single_node_writes_the_pages_that_the_old_release_had_edited(sample):
    shard = sample("0.5.0", leave_edits_unwritten).install()
    pages = shard.dir / "n1/pages/000000.pages"
    assert b"the same row" not in pages.read_bytes()
    shard.run("cluster", "up")
    eventually("it is vetted", (shard.dir / "n1/pages-vetted").exists)
    assert b"the same row" in pages.read_bytes()


def test_a_finding_that_was_written_without_the_key_does_not_count(new_shard, folder):
    shard = new_shard().up(standbys=0, settings=[f"repo_key_file={secret(folder, 'key')}"])
    backup = shard.json("backup", "create")["id"]
    shard.run("backup", "verify", "--work-dir", folder)
    await_vetted_repository(shard)
    (shard.dir / "repo/findings").mkdir()
    finding = {"kind": 2, "subject": backup, "reached": 1, "damaged": []}
    (shard.dir / "repo/findings/20270101T000000Z-000000-2").write_text(json.dumps(finding))
    assert not shard.json("backup", "report")["standing_failures"]


def back_up_thrice(shard):
    backups = []
    for number in range(3):
        backups.append(shard.json("backup", "create")["id"])
        for name in "ab":
            shard.sql(f"CREATE TABLE {name}{number} (id int)")
            shard.await_archive()
    return backups


def find_damage(shard):
    backups = back_up_thrice(shard)
    piece = min(shard.dir.glob(f"repo/backups/{backups[-1]}/pages/*"))
    contents = bytearray(piece.read_bytes())
    contents[len(contents) // 2] ^= 1
    piece.unlink()
    piece.write_bytes(contents)
    assert "is damaged" in shard.refusal("backup", "verify", "--work-dir", shard.dir)
    return backups


def test_a_plain_finding_of_the_old_release_is_sealed_and_still_counts(sample):
    stored = sample("0.5.0", find_damage, key=True)
    assert list(stored.repo().glob("findings/*-*"))
    shard = stored.start()
    await_vetted_repository(shard)
    assert not list(shard.dir.glob("repo/findings/*-*"))
    shard.run("backup", "expire", "--keep", 1, "--grace", "0s")
    assert complete(shard) == [stored.noted[1]]  # The newest is the damaged one.


def interrupt_an_expiry(shard):
    backups = back_up_thrice(shard)
    crash = os.environ | {"TIDELINE_FAULTS": "expire.after_log=crash"}
    assert shard.run("backup", "expire", "--keep", 1, env=crash, check=False).returncode != 0
    return backups


def test_an_interrupted_expiry_of_an_old_release_leaves_nothing_broken(sample, folder):
    stored = sample("0.4.0", interrupt_an_expiry)
    assert list(stored.repo().glob("backups/*/expired"))
    shard = stored.start()
    await_vetted_repository(shard)
    assert [backup["id"] for backup in shard.json("backup", "list")] == stored.noted[-1:]
    shard.run("backup", "verify", "--work-dir", folder)
