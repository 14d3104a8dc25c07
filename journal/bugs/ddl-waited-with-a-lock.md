# DDL that waited for its second lock stopped payments

**Found by** the outside check of queries, on 0.3.0: a foreign key behind a writer of its parent, an index behind an open `GRANT`, `DROP COLUMN` behind a caller of `nextval`.

**Cause.** A request that waits stands aside after 250 ms, but the statement kept the strong locks that it already had.

**Fix.** A statement that has a strong lock waits for another only as long as its patience lasts. Then `SchemaChange::run` undoes it, waits for that lock alone, and runs it again.
Locks of the transaction's earlier statements stay, as they must.

**Test.** `WaitingDdlTest.LetsPaymentsPassWhileItWaitsForAFurtherLock`.

**Cost.** Work done before the busy lock is done again, and its notices are sent again.
