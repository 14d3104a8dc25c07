# At REPEATABLE READ, a query was prepared with the types of its snapshot for good

**Found by** the outside check of [the fix of Parse](parse-took-no-locks.md), which had covered only tables that are written.

**How it showed.** A report prepared `WHERE at >= $1` while `at` became `timestamptz`. In later transactions the parameter lost its offset, and a total was 120 for 20.

**Cause.** An old snapshot keeps its schema, and the statement outlived it.

**Fix.** Types that were inferred while a newer catalog existed are provisional. The statement's next use under another catalog infers them again. If they differ and the client had been told them,
it gets the `0A000` on which drivers prepare again. `40001` was not chosen: a transaction that only reads must not fail for DDL.

**Test.** `PortalTest.TypesThatWereInferredUnderAnOldSnapshotEndWithIt`.

**Cost.** Such a statement is planned once more, and is not shared.
