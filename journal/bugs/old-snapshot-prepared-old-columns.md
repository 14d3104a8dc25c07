# At REPEATABLE READ, a statement kept the columns of its snapshot

**Found by** the outside check of [the fix for its parameters](provisional-types-followed-later-migrations.md).

**How it showed.** `SELECT *` was prepared after an `ADD COLUMN` that the snapshot did not see. Every later transaction got `0A000`, where PostgreSQL gives the new columns.

**Cause.** Only parameters were inferred from the newest catalog as well.

**Fix.** The columns are too, and later transactions get those, unless the client may know the earlier ones. That mends `PREPARE`, and a Parse that is not run in its own transaction.

**A statement that had run** under the old snapshot kept failing with `0A000`, since the driver may keep the first description, as JDBC does, and would
read [values under other names](prepared-columns-mislabelled.md). But libpq asks for the portal's description at every run, and psycopg never prepares again.
So the statement now takes the new columns, and gives rows only once the client has asked for them (`needs_describe`). An Execute without that, or a Bind with a format for each column, gets `0A000`.

**A statement that was described** failed for good, even at another Describe. It now takes the new columns if it is described again, or if they only add to the old ones and the client
asks for the portal's. Failing the first Describe with `40001` would have covered every driver, but would end reading transactions that work today.
In other cases, and if its parameters would be read differently, it still gets `0A000`: PostgreSQL promises that such a description holds. Giving the old columns for good would hide the migration in silence. Giving the new ones at once needs rows of an old snapshot
under a newer definition, which a rewritten table does not have. The harm is the same refusal as for any statement from before the migration.

**Test.** `tests/differential/test_statements_under_old_snapshots.py`.

**Cost.** A query that is prepared under an outdated snapshot is planned twice.
