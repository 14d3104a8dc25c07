# A set-returning call that PostgreSQL folds away adds rows

**Found by** the check of [the fix for unused fields](a-set-in-an-unused-field-adds-rows.md), beside PostgreSQL 18.

**How it shows.** `SELECT $1 + generate_series(1, 3)` with a NULL gives three NULLs, and PostgreSQL gives one. So it is with a NULL from a variable or a subquery, with a user's strict function, and with `ROW(1, generate_series(1, 3)) IS NULL`. 0.5.0 does the same.

**Cause.** PostgreSQL's planner folds these to a constant, which removes the call. It knows a parameter's value in a custom plan, and pulls a simple subquery up. Tideline does not fold these.

**Still open.** No fix was tried. For a parameter, PostgreSQL's own answer depends on whether it has chosen a generic plan.

**Test.** `test_a_set_that_cannot_change_the_result_adds_no_rows` is expected to fail.
