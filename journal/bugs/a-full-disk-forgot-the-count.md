# A node with a full disk freed its log, and then took an old copy of the repository

**Found by** reading the fix for [log that went into a stale copy](log-went-into-a-stale-copy.md).

**How it showed.** On a single node: the disk filled, the archive caught up, the log was freed, and the node crashed. With a copy from before that log mounted, it led, archived into the copy, and reported a gap of 16 MiB.

**Cause.** A node may delete log only once the count that outdates such copies is on its disk. Storing it took a new file, so a full disk was let off, or it could never have freed its log.

**Fix.** No log goes until the count is stored. On a full disk the file is written in place, and it is made at the node's start.

**Test.** `test_a_full_disk_frees_no_log_that_a_copy_could_make_it_miss`, which failed before.

**Cost.** A node keeps its log while it cannot write even that file: if it first started on a disk with no free block, or on a full file system that copies on write.
