# At REPEATABLE READ, a statement kept the columns of its snapshot

**Found by** the outside check of [the fix for its parameters](provisional-types-followed-later-migrations.md).

**How it showed.** `SELECT *` was prepared after an `ADD COLUMN` that the snapshot did not see. Every later transaction got `0A000`, where PostgreSQL gives the new columns.

**Cause.** Only parameters were inferred from the newest catalog as well.

**Fix.** The columns are too, and later transactions get those, unless the client may know the earlier ones. That mends `PREPARE`, and a Parse that is not run in its own transaction.

**Still open.** A driver that has described or run the statement under the old snapshot still gets `0A000`, and prepares again. It may keep the first description, as JDBC does, and would
read [values under other names](prepared-columns-mislabelled.md). Giving the old columns for good would hide the migration in silence. Giving the new ones at once needs rows of an old snapshot
under a newer definition, which a rewritten table does not have. That was not built: the harm is one refusal, the same as for any statement from before the migration.

**Test.** `tests/differential/test_statements_under_old_snapshots.py`. What is open: `test_a_statement_that_ran_under_an_old_snapshot_outlasts_it`.

**Cost.** A query that is prepared under an outdated snapshot is planned twice.
