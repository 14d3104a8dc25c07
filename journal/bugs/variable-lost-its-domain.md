# A record's field lost the domain of the variable that filled it

**Found by** the check of the fixes to SQL. An assignment to the field skipped the checks.

**Cause.** A variable became a parameter with only its modifier.

**Fix.** The parameter has its domain too, and plans are shared by both.

**Test.** `tests/differential/cases/false_refusals.sql`.

**Cost.** None.

**A failed attempt.** Looking the domain up in the query's scope missed formulas and `ROW(v)`, and kept it through a cast to the base type.
