# A forced failover read the wrong history of the archive, or too little of it

**Found by** the outside checks of space and history and of short answers, on 0.3.0. Archived payments were lost with exit 0.

**Cause.** While two histories used the repository and the recorded timeline had left no pulse, `own_archive` fell back on the node's own stale history. And the last name in a listing passed for the archive's end.

**Fix.** In a conflict it takes a history that contains the recorded timeline, or the only one since the last forced failover, and otherwise refuses. Pulses and backups must confirm the end (`EndWitnesses`).

**Test.** `CopiedShard.ATimelineWithoutAPulseFollowsTheHistoryThatAForcedFailoverChose`, `test_a_forced_failover_does_not_take_a_lost_timeline_for_the_archives_end`.

**Cost.** A forced failover lists the backups. In a conflict that nothing resolves, it is refused until the repository is declared lost.
