# A stall of replay let a query begin that was bound to fail

**Found by** the tester of the core, and listed as a known issue. On a standby that was far behind, a query began while replay stood still, and got `40001` when that went on.

**Cause.** After two seconds without progress, queries stopped waiting for what the standby had let go of. That is meant for a standby that is cut off or full, but a slow disk looked the same.

**Fix.** They stop waiting only if the standby lacks the next log, or room. Otherwise replay will get there.

**Test.** `test_a_query_on_a_standby_that_is_far_behind_keeps_its_snapshot`.

**Cost.** On a standby that is far behind and whose disk hangs, a query waits, until it is cancelled or times out.

On a full disk [it stays as it was](lag-cost-pages-or-queries.md).
