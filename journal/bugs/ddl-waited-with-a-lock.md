# DDL that waited for its second lock stopped payments

**Found by** the outside check of queries, on 0.3.0: a foreign key behind a writer of its parent, an index behind an open `GRANT`, `DROP COLUMN` behind a caller of `nextval`.

**Cause.** A request that waits stands aside after 250 ms, but the statement kept the strong locks that it already had.

**Fix.** A statement that has a strong lock waits for another only as long as its patience lasts. Then `SchemaChange::run_giving_way` undoes it, waits for that lock alone, and runs it again.
Locks of the transaction's earlier statements stay, as they must.

**What the first version missed,** by the outside check of the fixes. `LOCK` of two tables did not give way. And a second attempt has its locks in reverse order, so a payment could close a cycle and be its victim.
A search for deadlocks now stops at a request that can give way, which ends the cycle itself.

**Test.** `WaitingDdlTest.LetsPaymentsPassWhileItWaitsForAFurtherLock` and `LocksTest.ARequestThatCanGiveWayIsTheVictim`.

**Cost.** Work done before the busy lock is done again, and its notices are sent again. After 20 attempts the statement fails with `55P03`.
