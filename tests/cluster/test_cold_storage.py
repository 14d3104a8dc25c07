"""What a bucket will not give out spoils only the restores that need it."""

import re

import pytest
import s3_stand_in
from harness import position
from test_s3 import pay_and_back_up, shard_on


class WithTiers(s3_stand_in.Handler):
    def answer(self, kind, key, query, body):
        server = self.server
        if kind == "GET" and server.refusal and re.search(server.cold, key):
            return s3_stand_in.error(403, server.refusal)
        status, reply = super().answer(kind, key, query, body)
        if kind == "LIST":
            entry = f"<Key>[^<]*{server.cold}[^<]*</Key>".encode()
            reply = re.sub(entry, rb"\g<0><StorageClass>GLACIER</StorageClass>", reply)
        return status, reply


@pytest.fixture
def bucket():
    with s3_stand_in.StandIn() as server:
        server.RequestHandlerClass = WithTiers
        server.cold, server.refusal = "no key has this", "InvalidObjectState"
        yield server


def states(shard):
    return {backup["id"]: backup["state"] for backup in shard.json("backup", "list")}


@pytest.mark.parametrize("refusal", ["InvalidObjectState", "AccessDenied"])
def test_an_unreadable_backup_spoils_only_itself_and_its_child(bucket, new_shard, folder, refusal):
    shard = shard_on(bucket, new_shard, folder)
    pay_and_back_up(shard, 1, 2)
    warm, cold = states(shard)
    child = shard.json("backup", "create", "--incremental")["id"]
    bucket.cold, bucket.refusal = f"backups/{cold}/(plan|outcome|pieces)", refusal

    assert states(shard) == {warm: "complete", cold: "failed", child: "failed"}
    assert refusal in shard.refusal("restore", "--dry-run", "--backup", child)
    assert warm in shard.run("restore", "--into", folder / "copy").stdout
    assert shard.json("backup", "create", "--incremental")["kind"] == "full"
    assert refusal in shard.refusal("backup", "verify", "--work-dir", folder)
    assert "restored: backup" in shard.run("backup", "report", check=False).stdout
    if refusal == "AccessDenied":  # That proves nothing about the backup.
        assert refusal in shard.refusal("backup", "expire", "--keep", 1)
    else:
        assert [each["id"] for each in shard.json("backup", "expire", "--keep", 1)["removed"]] == [
            warm,
            child,
        ]


def test_a_cold_backup_keeps_its_log_while_it_is_among_those_to_keep(bucket, new_shard, folder):
    shard = shard_on(bucket, new_shard, folder)
    pay_and_back_up(shard, 1, 2, 3, 4)
    oldest = next(iter(states(shard)))
    bucket.cold = f"backups/{oldest}/"
    shard.run("backup", "expire", "--keep", 4)
    bucket.refusal = None  # It is fetched back, and keeps its class.
    shard.run("restore", "--backup", oldest, "--into", folder / "copy")


@pytest.mark.parametrize("kind", ["pages", "log"])
def test_cold_objects_do_not_pass_for_restorable(bucket, new_shard, folder, kind):
    shard = shard_on(bucket, new_shard, folder)
    pay_and_back_up(shard, 1, 2)
    shard.run("backup", "expire", "--keep", 1)
    [backup] = shard.json("backup", "list")
    shard.sql("INSERT INTO payments VALUES (3, 1)")
    shard.run("cluster", "stop", "n1")
    bucket.cold = {"pages": "/pages/", "log": "log/[0-9a-f-]+/[0-9a-f]+/"}[kind]

    status = shard.status()
    assert "cold storage" in " ".join(status["problems"])
    assert all(
        position(each["to_lsn"]) <= position(backup["end_lsn"]) for each in status["restorable_ranges"]
    )
    assert "cold storage" in shard.refusal("restore", "--dry-run")
    bucket.refusal = None
    shard.run("restore", "--into", folder / "copy")


@pytest.mark.parametrize("cold", ["pages/", ""])
def test_a_backup_that_outlives_the_log_may_be_cold(bucket, new_shard, folder, cold):
    shard = shard_on(bucket, new_shard, folder)
    pay_and_back_up(shard, 1, 2, 3)
    kept, *_, newest = states(shard)
    shard.run("backup", "keep", kept)
    shard.run("backup", "expire", "--keep", 1)
    bucket.cold = f"backups/{kept}/{cold}"

    listed = shard.json("backup", "list")
    assert [(each["id"], each["state"], each["outlives_log"], each["cold"]) for each in listed] == [
        (kept, "complete", True, True),
        (newest, "complete", False, False),
    ]
    assert "cold storage, it restores to its end mark" in shard.run("backup", "list").stdout
    assert kept not in str(shard.status()["problems"])
    shard.run("backup", "verify", "--work-dir", folder)
    assert not shard.json("backup", "expire", "--keep", 1)["removed"]
    assert "cold storage" in shard.refusal("restore", "--dry-run", "--backup", kept)

    bucket.cold = "no key has this"
    (folder / "check.sql").write_text("SELECT count(*) = 1 FROM payments")
    shard.run("backup", "verify", "--backup", kept, "--sql", folder / "check.sql", "--work-dir", folder)
    shard.run("backup", "keep", kept, "--release")
    assert [each["id"] for each in shard.json("backup", "expire", "--keep", 1)["removed"]] == [kept]
