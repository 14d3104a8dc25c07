# At REPEATABLE READ, DDL on a domain led to XX000

**Found by** the outside check of schema changes, on 0.3.0.

**Cause.** DDL writes records from the newest catalog, and the transaction's later statements see them beside those of its snapshot. One could then name a type that was absent.

**Fix.** If the catalog has changed since the snapshot, a DDL statement ends by testing that this mixture has all that it refers to. Otherwise it fails with `40001`.
So does DDL on a view that has changed since, as on a table: even a comment would have brought the newer query into the snapshot.

**Test.** `WaitingDdlTest.AChangeThatDoesNotFitAnOldSnapshotIsAConflict`.

**Cost.** That `40001`, also for a new object in a schema or of a type that the snapshot lacks.
