# Three small false errors

**Found by** the checks of SQL. `json_populate_record` with three arguments gave `42883`. `CREATE TRIGGER` on a partitioned table gave `55006` beside a deferred key. A parameter inside `OVER` gave `42P08` if a later use typed it.

**Cause.** The overload was missing. The trigger went through the editor of `ALTER TABLE`, which wants the table unused. Windows are bound where they stand, and PostgreSQL binds them last.

**Fix.** The overload exists. A new trigger skips that test, as on a plain table. The statement is bound again with the types that were found.

**Test.** `tests/differential/cases/false_refusals.sql`.

**Cost.** None.
