"""Open bugs of backups and restores."""

import json
import os
import shutil

import harness
from harness import Payments, eventually, tideline
from known_issues import known_issue, shows_the_bug

from tests.cluster.test_moved_shard import put_in_place
from tests.cluster.test_one_repository_behind import await_stored_counts
from tests.cluster.test_repository_reports import copy_of_stopped


@known_issue("a restore that can reach only an old copy of the repository succeeds without the later commits")
def test_a_restore_with_nothing_but_an_old_copy_knows_what_it_lacks(lone_node, folder):
    lone_node.await_archive()
    lone_node.down()
    shutil.copytree(lone_node.dir / "repo", folder / "old")
    lone_node.run("cluster", "up")
    lone_node.sql("CREATE TABLE later (id int)")
    lone_node.await_archive()
    lone_node.down()
    shutil.rmtree(lone_node.dir / "repo")
    with shows_the_bug():
        assert tideline("restore", "--repo", folder / "old", "--dry-run", check=False).returncode != 0


@known_issue("a copy of whole machines that includes their memory expires the original's backups")
def test_a_copy_of_machines_with_their_memory_leaves_the_originals_backups(lone_node):
    own = lone_node.json("backup", "create")["id"]
    lone_node.down()
    # The original stays off. Its copy finds every disk and the memory as they were, as these processes do.
    lone_node.run("cluster", "up")
    lone_node.run("backup", "create")
    lone_node.run("backup", "expire", "--keep", 1, "--grace", "0s")
    left = [backup["id"] for backup in lone_node.json("backup", "list")]
    with shows_the_bug():
        assert own in left


@known_issue("the forced failover of a copy of whole disks claims the repository of a silent original")
def test_a_forced_failover_of_a_copy_claims_nothing(lone_node, new_shard, run_dir):
    shard = lone_node
    shard.sql(Payments.TABLE)
    shard.await_archive()
    tally, counts = shard.dir / "n1/repository-tally", set()
    eventually("it has stored a count", lambda: counts.add(tally.read_bytes()) or len(counts) > 1)
    shard.snapshot("n1", "copy")
    shard.sql("INSERT INTO payments VALUES (1, 1)")
    own = shard.json("backup", "create")
    shard.down()

    # The original leaves no pulse. Its copy has booted, and lacks the payment.
    put_in_place(shard.dir / "copy", shard.dir / "n1")
    for file in run_dir.iterdir():
        file.unlink()
    shard.run("cluster", "start", "etcd")
    shard.run("cluster", "start", "n1")
    shard.await_etcd()
    shard.await_state("n1", "catching_up")
    shard.run("failover", "--accept-data-loss", "--without-repository")
    eventually("it pulses", lambda: list(shard.dir.glob(f"repo/pulses/{shard.status()['timeline']:016x}-*")))
    has_claimed = bool(list(shard.dir.glob("repo/log/claim-*")))
    shard.run("backup", "create", check=False)
    shard.run("backup", "expire", "--keep", 1, "--grace", "0s", check=False)
    shard.down()

    # Nothing of the original's is lost.
    words = ("--from-repo", shard.dir / "repo", "--timeline", 1, "--backup", own["id"])
    assert new_shard("original").up(*words, standbys=0).sql("SELECT id FROM payments") == [(1,)]
    with shows_the_bug():
        assert not has_claimed


@known_issue("a finding in the plain form of 0.5.0 counts in an encrypted repository, whoever wrote it")
def test_a_finding_that_was_written_without_the_key_does_not_count(new_shard, folder):
    (folder / "key").touch(0o600)
    (folder / "key").write_text("0123456789abcdef" * 4)
    shard = new_shard().up(standbys=0, settings=[f"repo_key_file={folder / 'key'}"])
    backup = shard.json("backup", "create")["id"]
    shard.run("backup", "verify", "--work-dir", folder)
    (shard.dir / "repo/findings").mkdir()
    finding = {"kind": 2, "subject": backup, "reached": 1, "damaged": []}
    (shard.dir / "repo/findings/20270101T000000Z-000000-2").write_text(json.dumps(finding))
    standing = shard.json("backup", "report")["standing_failures"]
    with shows_the_bug():
        assert not standing


@known_issue("the backups of an interrupted expiry of 0.4.0 count as broken")
def test_an_interrupted_expiry_of_an_old_release_leaves_nothing_broken(new_shard, folder):
    with harness.running_release("0.4.0"):
        shard = new_shard().up(standbys=0)
        for number in range(3):
            shard.run("backup", "create")
            for name in "ab":
                shard.sql(f"CREATE TABLE {name}{number} (id int)")
                shard.await_archive()
        crash = os.environ | {"TIDELINE_FAULTS": "expire.after_log=crash"}
        assert shard.run("backup", "expire", "--keep", 1, env=crash, check=False).returncode != 0
        shard.down()
    assert list(shard.dir.glob("repo/backups/*/expired"))
    verify = tideline("backup", "verify", "--repo", shard.dir / "repo", "--work-dir", folder, check=False)
    with shows_the_bug():
        assert "has a gap" not in verify.stderr


@known_issue("a command that no node answers takes a place that the shard has left for its repository")
def test_log_knows_a_place_that_a_stopped_shard_has_left(lone_node, folder):
    copy_of_stopped(lone_node, lone_node.dir / "repo", folder / "old")
    await_stored_counts(lone_node)
    lone_node.down()
    done = lone_node.run("log", "--set", f"repo={folder / 'old'}", check=False)
    with shows_the_bug():
        assert "old copy" in done.stderr
