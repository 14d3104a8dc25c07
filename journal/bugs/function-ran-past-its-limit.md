# A function in SQL ran past its caller's `LIMIT`

**Found by** the second outside check of clients. `SELECT claim() LIMIT 1` locked a whole queue, and the next worker found it empty.

**Cause.** Every set-returning function ran to its end. In a select list, PostgreSQL runs one in SQL row by row.

**Fix.** Its last query pauses, and each row is read under the function's frame, role and settings.

At first, a cursor that was older than an open savepoint still ran the call to its end, since a rollback takes the paused query's locks away, and perhaps its tables. After that rollback it gave rows that it no longer held. Now it pauses too. After the rollback it locks its tables again, and gives `40001` if one has changed.

**Test.** `PausedFunctionTest.*` and `tests/differential/cases/functions_row_by_row.sql`.

**Cost.** `SET` clauses are applied for each row. As in PostgreSQL, the tables of a paused query are in use, so its own session cannot alter them.
