# The idle timeout ended a session that had only prepared a statement

**Found by** the outside check of clients, on 0.3.0, with asyncpg's `prepare`, which sends no Sync.

**Cause.** The implicit block that Parse opens counted as an open transaction.

**Fix.** It counts once a statement has run in it. `transaction_timeout` applies as before, and so does the limit for a client that takes no output.

**Test.** `SessionLife.PreparingAStatementOpensNoTransactionThatCouldIdle`.

**Cost.** None.
