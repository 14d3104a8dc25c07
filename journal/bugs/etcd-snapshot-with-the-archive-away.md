# A snapshot of etcd passed over writes while the archive was away

**Found by** reasoning; the manual admitted it. With all who saw the later record down, only the archive showed that etcd was old, and an archive that did not answer counted as agreeing.

**Cause.** `glance_at_archive` gave an empty archive for an unreadable one. A primary that had been cut off changed its sync set with no check at all.

**Fix.** Unless the primary and a synchronous standby are both heard, and the archive agrees, some node must have read the record at least every five seconds since it last heard its partner (`Vigil`). Nodes that missed a change were cut off or frozen, and know that.
A primary that was cut off makes the same check before it replaces its sync set. A single node looks at the archive at each start, so an older copy of its folder does not lead.

**Test.** `test_a_snapshot_passes_over_no_write_that_the_archive_missed`, `test_a_single_node_on_an_older_disk_does_not_pass_over_the_archive`.

**Cost.** With the primary and a member of another zone down, and etcd out of reach for over five seconds meanwhile, an election waits until one is back or removed. So it does with two other members down, all the rest restarted, and the repository away.
A primary whose only standby reboots beside a dead machine of etcd likewise needs the repository before it counts that standby again.
A single node's start takes up to 16 s longer if the repository hangs.

**What remains.** The vigil is a matter of time: a change of the record, a write and a restore of etcd, all within five seconds, go unnoticed.
For a single node with the repository away, see [the later fix](older-disk-left-no-witness.md).

**Failed attempt.** At first an archive that answered was witness enough. It is none if it missed the later writes.
And it got one timeout, so the tester of these fixes found that a slow one never answered.

**Wrong guess.** etcd's raft term seemed to show a restart. A copy of its folder comes back with a term that the nodes may already have seen.
