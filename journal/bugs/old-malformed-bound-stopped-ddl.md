# A malformed bound from 0.5.0 stopped changes to its table

**Found by** the second check of the fixes to SQL. `CREATE TABLE ... LIKE` and a change of type gave `2201B` for a check with `{1, 2}`.

**Cause.** Loading escaped the bound in the bound expression, but DDL binds the stored text again.

**Fix.** Loading escapes the text too.

**Test.** `test_a_malformed_bound_in_a_check_stays_text`.

**Cost.** None.
