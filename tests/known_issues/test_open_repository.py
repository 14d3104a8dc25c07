"""Open bugs of backups and the archive."""

import contextlib
import os
import re
import subprocess

import harness
import pytest
from harness import eventually, position
from imagined_archive import CHUNKS, ImaginedArchive
from known_issues import known_issue, shows_the_bug
from s3_stand_in import StandIn

from tests.torture.disk import Disk
from tests.torture.machines import SHIM

DAY_S = 24 * 3600
OLDEST_RELEASE = os.environ.get("TIDELINE_0_2_1_PROGRAM")


class ArchiveWithAHole(ImaginedArchive):
    LOST = CHUNKS // 2 + 1

    def names_in(self, folder):
        return [name for name in super().names_in(folder) if name != self.name(self.LOST)]


def lone_node_on(bucket, new_shard, folder):
    key = folder / "key"
    key.touch(0o600)
    key.write_text('{"AccessKeyId": "dummy", "SecretAccessKey": "dummy"}')
    settings = [f"s3_endpoint=http://localhost:{bucket.server_port}", f"s3_credentials_file={key}"]
    return new_shard().up("--repo", "s3://backups/ledger", standbys=0, settings=settings)


@known_issue(
    "in a large archive, status calls a range restorable until the patrol has reached its lost object"
)
def test_status_leaves_out_what_an_old_lost_object_spoils(new_shard, folder):
    with StandIn() as bucket:
        shard = lone_node_on(bucket, new_shard, folder)
        shard.run("backup", "create")
        shard.run("cluster", "stop", "n1")
        shard_id = re.search(b"[0-9a-f]{16}", bucket.objects["ledger/repository"])[0].decode()
        bucket.imagined = week = ArchiveWithAHole(bucket.objects, "ledger/", shard_id)
        restorable = eventually("status has read the repository", lambda: shard.status()["restorable"])
        with shows_the_bug():
            assert position(restorable["to_lsn"]) <= week.position(week.LOST)


@known_issue("`restore-point` gives up on a slow S3, since its second look makes many requests in series")
def test_a_restore_point_is_confirmed_on_a_slow_s3(new_shard, folder):
    with StandIn() as bucket:
        shard = lone_node_on(bucket, new_shard, folder)
        shard.run("restore-point", "fast")
        bucket.latency_s = bucket.listing_latency_s = 2
        done = shard.run("restore-point", "slow", check=False)
        bucket.latency_s = bucket.listing_latency_s = 0
        shard.run("cluster", "stop", "n1")
    with shows_the_bug():
        assert "not archived yet" not in done.stderr


@known_issue("`backup create` waits only 30 s for a repository that is away when it begins")
def test_a_backup_waits_for_a_repository_that_is_away_at_its_start(lone_node, spawn):
    lone_node.await_archive()
    (lone_node.dir / "repo").rename(lone_node.dir / "away")
    command = spawn("backup", harness.PROGRAM, "backup", "create", *lone_node.flags)
    with contextlib.suppress(subprocess.TimeoutExpired):
        command.wait(45)
    (lone_node.dir / "away").rename(lone_node.dir / "repo")
    status = command.wait(harness.PATIENCE_S)
    with shows_the_bug():
        assert status == 0


@known_issue("where 0.3.0 has expired a quiet shard's log, a time before the next commit is refused")
def test_a_time_after_the_oldest_backup_restores_though_no_earlier_commit_is_left(lone_node):
    lone_node.sql("CREATE TABLE payments (id int)")
    for name in ("quiet", "spell"):
        lone_node.run("restore-point", name)
    start = position(lone_node.json("backup", "create")["start_lsn"])
    moment = lone_node.sql("SELECT clock_timestamp()")[0][0].isoformat()
    lone_node.sql("INSERT INTO payments VALUES (1)")
    lone_node.await_archive()
    lone_node.run("backup", "expire", "--keep", 1)
    lone_node.run("cluster", "stop", "n1")
    lone_node.run("restore", "--dry-run", "--to-time", moment)
    for chunk in lone_node.dir.glob("repo/log/*/*/*"):  # What 0.3.0 takes besides.
        if int(chunk.name.split("-")[1], 16) < start:
            chunk.unlink()
    with shows_the_bug():
        assert lone_node.run("restore", "--dry-run", "--to-time", moment, check=False).returncode == 0


@known_issue(
    "`--to-time` restores later commits if every clock goes back by over a week that the log does not show"
)
def test_a_time_is_refused_though_every_clock_is_over_a_week_behind(lone_node):
    lone_node.sql("CREATE TABLE payments (id int)")
    lone_node.run("cluster", "stop", "n1")
    with contextlib.closing(Disk(lone_node.dir / "n1", str(lone_node.dir / "repo"), SHIM)) as machine:
        lone_node.run("cluster", "start", "n1", env=machine.environment)
        lone_node.primary()
        for offset_s in (8 * DAY_S, 0, 0):  # The first is the true time.
            machine["clock_seconds"] = offset_s
            lone_node.sql("INSERT INTO payments VALUES (1)")
            lone_node.run("backup", "create")
        lone_node.run("backup", "expire", "--keep", 1)
        moment = lone_node.sql("SELECT clock_timestamp()")[0][0].isoformat()
        lone_node.sql("INSERT INTO payments VALUES (2)")
        lone_node.await_archive()
        lone_node.run("cluster", "stop", "n1")
    with shows_the_bug():
        assert lone_node.run("restore", "--dry-run", "--to-time", moment, check=False).returncode != 0


@pytest.mark.skipif(not OLDEST_RELEASE, reason="TIDELINE_0_2_1_PROGRAM names no program")
@known_issue("0.2.1 restores a backup that leaves free pages out into an unusable node")
def test_the_oldest_release_refuses_a_newer_backup_or_serves_it(lone_node, new_shard, monkeypatch):
    lone_node.sql("CREATE TABLE job (k int); CREATE TABLE staging (k int PRIMARY KEY, note text)")
    lone_node.sql("INSERT INTO staging SELECT k, repeat('.', 200) FROM generate_series(1, 2000) k")
    with harness.connect(lone_node.conninfo()) as batch:
        batch.execute("BEGIN; INSERT INTO job VALUES (1)")
        lone_node.sql("DELETE FROM staging WHERE k > 3")
        lone_node.sql("DROP TABLE staging")
        whole = lone_node.json("backup", "create")["bytes_read"]
        with contextlib.suppress(AssertionError):
            eventually("pages are free", lambda: lone_node.json("backup", "create")["bytes_read"] < whole, 10)
        lone_node.down()
        batch.close()
    copy = new_shard("copy")
    with monkeypatch.context() as oldest:
        oldest.setattr(harness, "PROGRAM", OLDEST_RELEASE)
        with contextlib.suppress(AssertionError):
            copy.up("--from-repo", lone_node.dir / "repo", standbys=0)
            eventually("it gives up", lambda: copy.node("n1")["state"] == "unusable", 10)
        with shows_the_bug():
            assert not (copy.dir / "n1.log").exists() or copy.node("n1")["state"] == "primary"


@known_issue("`log --table` does not follow a rename that 0.3.0 logged late in a large commit")
def test_the_log_follows_an_old_late_rename(stored_node):
    shard = stored_node("late-rename")
    shard.await_archive()
    [filled] = [each for each in shard.json("log", "--table", "former") if each["rows"] == 1]
    found = shard.json("log", "--table", "accounts")
    with shows_the_bug():
        assert filled["lsn"] in [each["lsn"] for each in found]
