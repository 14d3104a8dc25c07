# A batch of short statements ignored a cancel, and committed

**Found by** the outside check of clients, on 0.3.0.

**How it showed.** 90,000 single-row inserts in one text ran on past a cancel, `pg_cancel_backend` and `transaction_timeout`, and committed.

**Cause.** Each statement began by forgetting any cancel, and a short one never looked for it or for the deadline.

**Fix.** The session keeps a cancel until it is heeded, or until it has had to wait for its client. The start of each statement and the commit of a write look for it, and for the transaction's deadline.
They do not look at `statement_timeout`: on a busy machine that would fail the `RESET` of a short one.

**Test.** `SessionLife.ACancelStopsTheRestOfABatchAndItsCommit` and the two after it.

**Cost.** None.

**A wrong turn.** The look for a cancel was first inside every commit. That also refused the commit with which a cancelled `CREATE INDEX CONCURRENTLY` gives its index up.
