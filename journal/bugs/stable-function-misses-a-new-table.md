# A stable function misses a table that its statement has made

**Found by** the second check of the fixes to SQL. It gets `42P01`, or NULL from `to_regclass`, as in 0.5.0. PostgreSQL finds the table, without its rows.

**Cause.** A stable function has its caller's snapshot, and the catalog goes with the snapshot.

**Fix.** Open, and not attempted.

**Test.** `test_a_stable_function_sees_a_table_that_its_statement_has_made`, an expected failure.

**Cost.** Such a function must be `VOLATILE`.
