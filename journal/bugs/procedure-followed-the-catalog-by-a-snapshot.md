# A procedure took its snapshot before its lock

**Found by** the second outside check of clients. `LOCK`, a copy and `TRUNCATE` destroyed an acknowledged row, if any session had changed the catalog meanwhile. A procedure that set `tideline.as_of` kept today's functions.

**Cause.** A routine followed the catalog by taking a snapshot, which settles the transaction's. It did so only if the present catalog had changed.

**Fix.** Before the first query it takes the catalog alone. In the past it always takes that moment's.

**Test.** `MixedCatalogTest.AProcedureTakesItsSnapshotAfterItsLocks` and `AsOfTest.AProcedureThatGoesBack*`.

**Cost.** None.
