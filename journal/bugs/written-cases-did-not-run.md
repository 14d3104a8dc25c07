# About 250 written cases compared only two refusals

**Found by** the fixer of rows, when a new case passed that had failed by hand. It is a bug of the tests, since 4b23166.

**Cause.** All files of `tests/differential/cases` run in one session. `identity_after_rollback.sql` left a table `receipts`, so
`order_of_effects.sql` could not make its own, and failed inside a `BEGIN`. Both servers then answered `25P02` to the rest of it
and to the next six files, and the test took that for agreement.

**Fix.** The table is dropped, and `test_written_cases` requires each file to end outside a transaction. That check fails with the table left in.
The six files agree with PostgreSQL now that they run. On PostgreSQL, every file was also run alone: one statement of `statements.sql` has another SQLSTATE then.
