# A simple Query committed a pipeline that awaited its Sync

An Execute, then a Query, then an error: PostgreSQL 18 rolled back all three, and Tideline had committed the first two.

**Cause.** Every Query ended the implicit transaction. In PostgreSQL 18, once an Execute has completed, the next request opens an implicit block. A Query of one
statement stays inside it and reports `T`; one of several ends it.

**Fix.** The same, with the timeout for idling in a transaction.

**Where we differ.** If only a Sync follows, PostgreSQL 18.6 reports `I` but has not committed: another session saw no rows, and an error in the next query lost them. We commit at that Sync.

**Test.** `tests/differential/test_pipelines.py`.
