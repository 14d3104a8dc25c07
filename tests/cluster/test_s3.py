"""What a real S3 does to a repository, from a stand-in."""

import json
import signal
import struct
import time
from datetime import UTC, datetime

import pytest
from harness import Payments, eventually, position
from imagined_archive import CHUNKS, ImaginedArchive
from s3_stand_in import StandIn


@pytest.fixture
def bucket():
    with StandIn() as server:
        yield server


def write_key(file, name):
    file.write_text(json.dumps({"Version": 1, "AccessKeyId": name, "SecretAccessKey": "dummy"}))
    file.chmod(0o600)


def shard_on(bucket, new_shard, folder, *settings):
    write_key(folder / "key", "first")
    settings = settings or [f"s3_credentials_file={folder / 'key'}"]
    endpoint = f"s3_endpoint=http://localhost:{bucket.server_port}"
    shard = new_shard().up("--repo", "s3://backups/ledger", standbys=0, settings=[endpoint, *settings])
    shard.sql(Payments.TABLE)
    return shard


def pay_and_back_up(shard, *numbers):
    for number in numbers:
        shard.sql("INSERT INTO payments VALUES (%s, 1)", [number])
        shard.run("backup", "create")


def imagine_a_week(bucket, shard):
    shard.run("restore-point", "long ago")
    shard.run("cluster", "stop", "n1")
    identity = bucket.objects["ledger/repository"]
    shard_id = identity[struct.calcsize("<8sIQ") + 1 :][:16].decode()
    bucket.imagined = ImaginedArchive(bucket.objects, "ledger/", shard_id)
    return bucket.imagined


def time_of(week, chunk):
    return (
        datetime.fromtimestamp(week.micros(chunk) // 10**6, UTC)
        .replace(microsecond=week.micros(chunk) % 10**6)
        .isoformat()
    )


def test_nothing_lists_a_week_of_archive(bucket, new_shard, folder):
    shard = shard_on(bucket, new_shard, folder)
    pay_and_back_up(shard, 1, 2)
    week = imagine_a_week(bucket, shard)

    def counted(*words):
        bucket.requests.clear()
        answer = shard.json(*words)
        assert bucket.requests.total() < 200, (words, bucket.requests)
        return answer

    assert position(counted("restore", "--dry-run")["target_lsn"]) == week.position(CHUNKS)
    plan = counted("restore", "--dry-run", "--to-time", time_of(week, 12_345_678))
    assert position(plan["target_lsn"]) == week.position(12_345_679)
    assert position(counted("restore", "--dry-run", "--to-name", "long ago")["target_lsn"]) <= week.start
    listed = counted("log", "--until", time_of(week, 7_000_000), "--limit", 2)
    assert [position(commit["lsn"]) for commit in listed] == [
        week.position(7_000_000),
        week.position(7_000_001),
    ]
    assert len(counted("backup", "expire", "--keep", 1)["removed"]) == 1


def test_long_work_outlasts_a_busy_spell(bucket, new_shard, folder):
    shard = shard_on(bucket, new_shard, folder)
    pay_and_back_up(shard, 1)
    bucket.busy_until = time.monotonic() + 6
    shard.run("backup", "verify", "--work-dir", folder)


def test_expiry_works_at_the_quota_and_removes_many_objects_at_once(bucket, new_shard, folder):
    shard = shard_on(bucket, new_shard, folder)
    for number in range(30):
        shard.sql("INSERT INTO payments VALUES (%s, 1)", [number])
        shard.run("restore-point", number)
    pay_and_back_up(shard, 100, 101)
    shard.run("cluster", "stop", "n1")
    bucket.full = True
    bucket.requests.clear()
    expiry = shard.json("backup", "expire", "--keep", 1)
    assert len(expiry["removed"]) == 1 and expiry["log_objects_removed"] >= 30
    assert bucket.requests["DELETE"] + bucket.requests["POST"] < 10
    shard.run("restore", "--into", folder / "copy")


def test_a_credentials_file_must_be_closed_to_others(bucket, new_shard, folder):
    shard = shard_on(bucket, new_shard, folder)
    (folder / "key").chmod(0o644)
    assert "chmod 600" in shard.refusal("backup", "list")
    (folder / "key").chmod(0o600)


def test_status_says_that_pulses_are_refused_and_a_key_needs_no_right_to_delete(bucket, new_shard, folder):
    bucket.may_delete, bucket.closed_prefix = False, "ledger/pulses"
    shard = shard_on(bucket, new_shard, folder)
    eventually("it is reported", lambda: "pulse: PUT s3://" in " ".join(shard.status()["problems"]))
    bucket.closed_prefix = None
    eventually("it passes", lambda: "pulse" not in " ".join(shard.status()["problems"]))
    pay_and_back_up(shard, 1)
    shard.run("restore-point", "seen")
    assert {"pulses-2", "tally"} <= {key.split("/")[1] for key in list(bucket.objects)}


def test_status_says_that_the_bucket_denies_expiry(bucket, new_shard, folder):
    bucket.may_delete = False
    schedule = ["backup_at=00:00", "backup_interval=1s", "backup_full_every=1", "backup_keep=1"]
    shard = shard_on(bucket, new_shard, folder, f"s3_credentials_file={folder / 'key'}", *schedule)
    eventually(
        "it is reported", lambda: "Old backups are not expired" in " ".join(shard.status()["problems"])
    )
    bucket.may_delete = True
    eventually("it passes", lambda: "Old backups" not in " ".join(shard.status()["problems"]))


@pytest.mark.parametrize("source", ["s3_credentials_file={}", "s3_credentials_command=cat {}"])
def test_credentials_are_renewed_and_the_bucket_may_be_in_the_host(bucket, new_shard, folder, source):
    bucket.access_key = "first"
    shard = shard_on(bucket, new_shard, folder, source.format(folder / "key"), "s3_addressing=virtual")
    pay_and_back_up(shard, 1)
    bucket.access_key = "second"
    shard.sql("INSERT INTO payments VALUES (2, 1)")
    eventually("it fails", lambda: "ExpiredToken" in " ".join(shard.status()["problems"]))
    (folder / "key").write_text("[default]\r\naws_access_key_id = second\r\naws_secret_access_key=dummy\r\n")
    shard.await_archive()
    pay_and_back_up(shard, 3)
    assert bucket.hosts == {"backups.localhost"}


def test_a_key_that_is_reloaded_before_the_node_has_joined_is_used(bucket, new_shard, folder):
    bucket.access_key = "first"
    shard = shard_on(bucket, new_shard, folder)
    shard.await_archive()
    shard.run("cluster", "stop", "n1")
    shard.run("cluster", "stop", "etcd")
    (shard.dir / "n1/shard.json").unlink()  # Its copy of the record.
    shard.run("cluster", "start", "n1")
    log = shard.dir / "n1.log"
    eventually("it has read its settings", lambda: log.read_text().count("node.starting") == 2)
    bucket.access_key = "second"
    write_key(folder / "new-key", "second")
    settings = shard.dir / "shard.toml"
    settings.write_text(settings.read_text().replace(str(folder / "key"), str(folder / "new-key")))
    shard.signal("n1", signal.SIGHUP)
    eventually("it is reloaded", lambda: "node.reloaded" in log.read_text())
    shard.run("cluster", "start", "etcd")
    shard.primary()
    shard.sql("INSERT INTO payments VALUES (1, 1)")
    shard.await_archive()
