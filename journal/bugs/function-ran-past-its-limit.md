# A function in SQL ran past its caller's `LIMIT`

**Found by** the second outside check of clients. `SELECT claim() LIMIT 1` locked a whole queue, and the next worker found it empty.

**Cause.** Every set-returning function ran to its end. In a select list, PostgreSQL runs one in SQL row by row.

**Fix.** Its last query pauses, and each row is read under the function's frame, role and settings. A cursor that is older than an open savepoint still runs the call to its end, since a rollback could take away the paused query's tables.

**Test.** `PausedFunctionTest.*` and `tests/differential/cases/functions_row_by_row.sql`.

**Cost.** `SET` clauses are applied for each row. As in PostgreSQL, the tables of a paused query are in use, so its own session cannot alter them.
