# A standby without etcd blocked a second change of primary

**Found by** the outside check of clients' records, before the release. A standby lost its link to etcd, and followed a switchover. When the new primary crashed, it would not follow the winner, so writes stopped.

**Cause.** It took every timeline that its record lacked for a possible rollback, and waited for etcd. That included the one that it had followed itself.

**Fix.** A timeline in its own history does not count, since it judged that one before it followed.

**Test.** `test_a_standby_that_cannot_read_etcd_follows_two_changes_of_primary`.

**Cost.** None.
