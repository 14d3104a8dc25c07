# A lagging standby grew every node's pages, or failed its queries

**Found by** the outside check of load, and the tester of the core. A standby without any session held clean-up back by ten seconds, which grew the pages of all nodes. Yet a query that began further behind got `40001`.

**Cause.** The primary limited the hold, and the standby did not know. So a query could begin on a snapshot that was already given up.

**Fix.** The standby limits it. It reports a position ahead of its replay, and new snapshots wait until replay is there. It keeps ten seconds if it was read that recently, and otherwise one, and always 32 MiB.

**Tests.** `StandbyTest.ASnapshotWaitsForWhatWasLetGoWhileReplayMoves` and its neighbours, `StandbysHold.*`.

**Cost.** A query on a standby that is further behind waits for the excess. A standby of 0.3.0 holds clean-up back as it did under a primary of 0.3.0.

**A wrong first step.** Every snapshot waited, a login's too. A client that tried a lagging standby on its way to the primary would have been held up, so only those wait that follow a table's lock
or begin `REPEATABLE READ`.

**What remains.** If replay stands still for two seconds [and lacks log or room](stalled-replay-let-queries-begin.md), queries begin anyway, so that a standby which is cut off or full still answers. Those can get `40001`, as can one on a standby that its primary does not hear.
`test_a_query_on_a_full_standby_outlasts_its_catching_up` shows it. The log that removes the query's rows is saved before the query begins, so only three things can give way: the query waits for as long as
the disk is full, replay waits for the query while all nodes keep that log, or every node's pages grow without a bound. A retry costs least. Having replay wait was worked through: every later query there would wait behind
the oldest one, or read ever staler rows, and a failover to that node would have all that log to replay. With a short limit on the wait, it would save only the few queries that run at the moment when replay goes on. Nothing was built.
