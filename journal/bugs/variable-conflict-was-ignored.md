# `plpgsql.variable_conflict` was ignored

**Found by** a reading of the manual. An ambiguous name gave `42702` though the setting decided it.

**Cause.** It passed for a setting of the application's own.

**Fix.** Each statement of a function without `#variable_conflict` heeds it. PostgreSQL lets only superusers set it. Here any role always could, so code that runs with another role's rights heeds it only in its own `SET` clause.

**Test.** `tests/differential/cases/variable_conflict.sql` and `StoredCallTest.NoCallerChoosesWhatADefinersNamesMean`.

**Cost.** A value other than its three is now refused.
