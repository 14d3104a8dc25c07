# After CREATE INDEX CONCURRENTLY, a pipeline ran on at READ COMMITTED

**Found by** the outside check of SQL, on 0.4.0 before its release.

**How it showed.** A session that had asked for `REPEATABLE READ` lost an update. A `DISCARD ALL` was also undone in part by a later error of its pipeline.

**Cause.** The build's last transaction lowers its isolation, and was left open for the statements that followed.

**Fix.** As in PostgreSQL, a statement that cannot run in a block commits as it ends, and is refused with `25001` from a pipeline's second statement on.

**Test.** `PortalTest.AStatementThatMustRunAloneIsATransactionOfItsOwnInAPipeline`.

**Cost.** That refusal.
