# A snapshot of etcd passed over writes while the archive was away

**Found by** reasoning; the manual admitted it. With all who saw the later record down, only the archive showed that etcd was old, and an archive that did not answer counted as agreeing.

**Cause.** `glance_at_archive` gave an empty archive for an unreadable one. A primary that had been cut off changed its sync set with no check at all.

**Fix.** Without the archive, some node must have read the record at least every five seconds since it last heard its partner (`Vigil`). Nodes that missed a change were cut off or frozen, and know that.
A primary that was cut off makes the same check before it replaces its sync set. A single node looks at the archive at each start, so an older copy of its folder does not lead.

**Test.** `test_a_snapshot_passes_over_no_write_while_the_archive_is_away`, `test_a_single_node_on_an_older_disk_does_not_pass_over_the_archive`.

**Cost.** With two members of different zones down, the repository away, and all others restarted or cut off from etcd, an election waits. A single node's start takes up to one `failover_timeout` longer if the repository hangs.

**What remains.** If the repository missed every later write and answers again, the stale nodes see exactly what they would see had the others simply died. Only waiting for all members but one in every such case would close that,
or writing each change of the sync set to the repository first, which would make commits depend on it.

**Wrong guess.** etcd's raft term seemed to show a restart. A copy of its folder comes back with a term that the nodes may already have seen.
