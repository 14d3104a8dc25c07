# A stall of the primary failed its standbys' queries

**Found by** the tester of the core. The primary stood still for 2 s and kept its role, under `pause` or without etcd. Open queries on all standbys then got `40001`.

**Cause.** The standbys had dropped the silent stream. Their second to reconnect was counted from before the stall, so clean-up passed their snapshots as soon as the primary woke.

**Fix.** That second counts only time in which the primary runs. So does a new primary's wait for its standbys' first reports.

**Test.** `StandbysHold.AStallOfThePrimaryDoesNotUseUpTheTimeToReconnect`.

**Cost.** None.
