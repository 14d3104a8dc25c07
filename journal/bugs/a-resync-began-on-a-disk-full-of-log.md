# A resync began on a disk that was full of replayed log

**Found by** CI, which refused a commit for `test_a_resync_does_not_fill_the_disk_with_missed_log`. No release has it.

**How it showed.** A node caught up over 110 MiB of log in 260 ms, on a disk of 96 MiB. It then began its resync with under 12 MiB free.

**Cause.** [Catching up first](resync-of-a-lagging-node-filled-its-disk.md) was half a fix. The node went on to the resync as soon as it had replayed the log, before its redo pointer had passed that log and before the log was deleted.
A resync stops the redo pointer, so the log stayed until the resync ended.

The test had passed twenty times on a crowded machine. There the node catches up by pages, and fetches only 7 to 51 MiB of log (24 runs of 24). On CI's idle machine it fetched all of the log.

**Fix.** After catching up, the node moves its redo pointer. While its disk has less than twice the reserve free, it then waits for the log before that pointer to go, and `status` names who still needs it.
A node that is that short of room does the same even if it does not lag.

**Test.** The first test is unchanged. `test_a_resync_waits_until_the_log_that_crowds_its_disk_is_gone` holds the log by a stopped member, so it does not depend on speed.

**Cost.** On a nearly full disk, a resync waits for the archive and for absent members.
