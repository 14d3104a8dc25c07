# A partition's row was not of its parent's type

**Found by** the outside check of tables. A trigger that passed `NEW` to a function gave `42883`.

**Cause.** Casts did not know of partitions.

**Fix.** The row converts implicitly to that of any table above it.

**Test.** `tests/differential/cases/false_refusals.sql`.

**Cost.** None.
