# A new node let the others delete log that only a stale copy had

**Found by** reading the fix for [log that went into a stale copy](log-went-into-a-stale-copy.md).

**How it showed.** A standby had archived 16 MiB into a copy, and all nodes kept that log. A node was added and made the primary, and the shard was restarted. The true repository then had a gap for good.

**Cause.** After a restart, a primary took all log before its own for seen, since no node deletes any other. But a new node's log begins at the archived position.

**Fix.** A node stores the seen position with the count, and looks on from there if that is before its log. The others then keep their log, and put it back.

**Test.** `test_log_that_went_into_a_stale_copy_outlives_its_primarys_term[new node]`, which failed before.

**Cost.** `repository-tally` has 24 more bytes. An older file still opens.

**Wrong guess.** The first test passed without the fix: in a shard that has deleted no log, a new node replays all of it.
