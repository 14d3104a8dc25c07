# A catch-up left a crash many times `redo_distance` to replay

**Found by** an outside check of an earlier release, and listed as a known issue since.

**How it showed.** With `redo_distance` at 4 MiB, a returning node took in all 26 MiB that it had missed. The manual calls that setting the most log to replay after a crash.

**Cause.** Replay stays within that distance of the redo pointer, but the log arrived faster.

**Fix.** Until a node serves, it takes saved log only up to that distance, and always 2 MiB past its replay. This narrows [the limit for its room](missed-log-took-the-room-of-its-pages.md), and has the same two exceptions, without which
the shard would stop: log that is not saved yet, and an election.

**Test.** `test_a_returning_node_stays_within_redo_distance`.

**Cost.** We first left this as it was, for these reasons, which still hold. A node that crashes must fetch and replay the same log either way. The other nodes keep the log that it lacks for longer.
If it is the last standby, commits wait until its replay is within that distance, and not just for its flush.
