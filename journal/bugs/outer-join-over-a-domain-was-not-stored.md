# An outer join over a `NOT NULL` domain could not be stored

**Found by** the outside check of tables. `CREATE TABLE AS` and `REFRESH` gave `23502`.

**Cause.** The writer tested domains again, though nothing is assigned there.

**Fix.** It lets NULL pass for the rows of a query.

**Test.** `tests/differential/cases/false_refusals.sql`.

**Cost.** None.
