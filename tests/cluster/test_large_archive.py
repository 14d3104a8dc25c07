"""No command can look for every object of a large archive, so none may claim to have."""

import re

from harness import eventually, position
from imagined_archive import CHUNKS, ImaginedArchive
from s3_stand_in import StandIn
from test_s3 import shard_on


class ArchiveWithAHole(ImaginedArchive):
    LOST = CHUNKS // 2 + 1

    def names_in(self, folder):
        return [name for name in super().names_in(folder) if name != self.name(self.LOST)]


def test_status_leaves_out_what_an_old_lost_object_spoils(new_shard, folder):
    with StandIn() as bucket:
        shard = shard_on(bucket, new_shard, folder)
        shard.run("backup", "create")
        shard.run("cluster", "stop", "n1")
        shard_id = re.search(b"[0-9a-f]{16}", bucket.objects["ledger/repository"])[0].decode()
        bucket.imagined = week = ArchiveWithAHole(bucket.objects, "ledger/", shard_id)
        status = eventually("it has read the repository", lambda: (it := shard.status())["restorable"] and it)
        assert position(status["restorable"]["to_lsn"]) <= week.position(week.LOST)
        assert [position(each["to_lsn"]) for each in status["unchecked_ranges"]] == [week.position(CHUNKS)]
