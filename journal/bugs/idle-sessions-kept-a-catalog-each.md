# Idle sessions kept a catalog each

**Found by** the outside check of memory and growth.

**How it showed.** Beside 1,100 partitions, 396 idle sessions that had each used a temporary table held 1,339 MiB, with `query_memory` at 256 MiB.

**Cause.** Each temporary table makes a new version of the catalog. A session kept the last one that it had seen, and no budget counted that.

**Fix.** Between transactions, all sessions together keep at most twelve committed versions alive. Any other session lets go of its catalogs when it
sends its answer, and begins its next request with the newest that the node has loaded. Charging each session for its catalog would have refused a plain pool.
Having every session let go would have made every payment prepare its checks of foreign keys anew.

A first attempt let go in `client_paused()`, which runs after the wait for the client and not before it.

**Tests.** `test_idle_sessions_stay_within_query_memory`, and `GrowingWorkTest.ASessionGoesOnAfterItHasLetGoOfItsCatalog`.

**Cost.** While twelve outdated versions are kept, other sessions prepare those checks in each transaction. That was not measured.
A session inside a transaction still holds its snapshot's committed catalog, uncounted.

**Open transactions that have changed the schema** each hold a catalog of their own. It is now charged to the session, so the next such change gets `53200`. One catalog counts for a sixteenth of `query_memory` at most, or nobody could drop a table from a huge schema. The test is `test_open_transactions_stay_within_query_memory`.
