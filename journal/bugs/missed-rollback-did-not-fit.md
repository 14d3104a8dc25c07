# A node that has missed a rollback may not fit its own disk

**Found by** the work on rejoining a small disk. It is open.

**How it shows.** 13,000 values of 3 KiB had fitted a disk of 96 MiB. A rollback brings them back while that node is down. It then fills its disk, and tries again until that is enlarged. The shard goes on.

**Cause.** A rollback writes each value that comes back as a page of 8 KiB, on every node. [Its check for room](rollback-filled-its-disk.md) cannot ask a node that is down.

**A failed attempt.** A rewind that ran short of room was made to leave the rest to a resync, which [takes values as records](clone-did-not-fit-an-equal-disk.md). It copied in shrinking parts, so that blank pages caused no needless resync, and some room was left to begin one.
The resync began, and filled the disk just the same, with 87 MiB of pages and no new record. The wrong guess was that the primary has those records. It has pages too, since it took them from a backup. So the change was taken back.

That leaves making records from pages, which [a restore lacks too](restore-takes-a-page-for-each-value.md).

**Test.** `test_a_node_that_missed_a_rollback_needs_no_more_room_than_before`, which is expected to fail.
