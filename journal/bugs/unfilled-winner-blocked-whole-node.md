# A winner that lacked pages kept a whole node from leading

**Found by** the outside check at volume.

**How it showed.** No primary, though a node with all pages and all log ran.

**Cause.** The winner had recorded its timeline, and waited in replay for a repository that was away.

**Fix.** A whole standby takes over once such a winner has replayed nothing for five seconds, unless failover is paused.

**Test.** `test_a_whole_node_takes_over_from_it`.

**Cost.** None.
