# A stable function passed an old catalog on

**Found by** the second outside check of clients. A transaction ran DDL while a cursor was open. A function that the cursor called then wrote into a truncated tree, or missed a new unique index. Committed rows were lost.

**Cause.** A catalog was dated by the transaction's present count of edits, even if it was loaded under the caller's older snapshot. So it passed for the newest, and the newest for it.

**Fix.** A catalog under a snapshot that may predate an edit is dated by that snapshot's own writes, and serves no other.

**Test.** `MixedCatalogTest.AStableFunctionOfAnOpenQueryAfterOwnDdl`.

**Cost.** One more load of the catalog for such a query.
