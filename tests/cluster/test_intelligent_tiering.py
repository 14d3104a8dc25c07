"""The archive tiers of S3 Intelligent-Tiering show in no listing."""

import re

import s3_stand_in
from test_s3 import shard_on

TIERED = "<StorageClass>INTELLIGENT_TIERING</StorageClass><LastModified>2020-01-01T00:00:00Z</LastModified>"


class Tiering(s3_stand_in.Handler):
    def listing(self, prefix, first):
        return re.sub("/pages/[^<]+</Key>", rf"\g<0>{TIERED}", super().listing(prefix, first))

    def do_HEAD(self):
        self.send_response(200)
        self.send_header("ETag", '"tag"')
        self.send_header("Content-Length", 1 << 20)
        if self.server.has_archived:
            self.send_header("x-amz-archive-status", "ARCHIVE_ACCESS")
        self.end_headers()


class Expiring(Tiering):
    """Each object is gone by the time that its tier is asked for."""

    def do_HEAD(self):
        self.server.requests["HEAD"] += 1
        self.send_response(404)
        self.end_headers()


def test_an_object_that_goes_during_a_listing_does_not_fail_it(new_shard, folder):
    with s3_stand_in.StandIn() as bucket:
        shard = shard_on(bucket, new_shard, folder)
        shard.sql("CREATE TABLE receipts AS SELECT gen_random_bytes(1000) FROM generate_series(1, 500)")
        backup = shard.json("backup", "create")["id"]
        shard.run("cluster", "stop", "n1")
        bucket.RequestHandlerClass = Expiring
        assert backup in shard.run("restore", "--dry-run").stdout
        assert bucket.requests["HEAD"] > 0


def test_a_backup_in_an_archive_tier_does_not_pass_for_restorable(new_shard, folder):
    with s3_stand_in.StandIn() as bucket:
        bucket.RequestHandlerClass, bucket.has_archived = Tiering, False
        shard = shard_on(bucket, new_shard, folder)
        shard.sql("CREATE TABLE receipts AS SELECT gen_random_bytes(1000) FROM generate_series(1, 500)")
        shard.run("backup", "create")
        shard.run("cluster", "stop", "n1")
        assert shard.json("backup", "list")[0]["state"] == "complete"
        bucket.has_archived = True
        assert "cold storage" in " ".join(shard.status()["problems"])
