# A restore may not fit the disk that its data came from

**Found by** the work on [disks that values did not fit](clone-did-not-fit-an-equal-disk.md). It is open.

**How it showed.** 13,000 values of 3 KiB fitted a disk of 96 MiB. Their restore takes 104 MiB, and fails on an equal disk with a plain error. Nothing is lost, and a larger disk will do.

**Cause.** A node keeps such a value as its log record. A backup holds pages, and the records have usually expired.

**Why it stays.** These ways were weighed by reading, and none was built.

| Way | Why not |
|---|---|
| Make the records again from the pages | A pack is in order of position, so all values would need a sort, whose scratch space is the room that is lacking. A made-up record must also be no longer than the true one, or it overlaps its neighbour, and [resyncs](clone-did-not-fit-an-equal-disk.md) would pass it on to other nodes |
| Punch a hole in each page's empty half | A page that is written in its place must have its disk space beforehand, or a full disk stops checkpoints. No page version can say "half a place", and that would be a new format |
| Store the records in the backup | A new format of pieces, and no help for backups that exist |

**Test.** `test_a_restore_fits_an_equal_disk`, which is expected to fail.
