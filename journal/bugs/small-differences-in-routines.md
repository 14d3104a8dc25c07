# Five small differences from PostgreSQL in routines

**Found by** the outside check of functions, procedures and triggers.

**How it showed.** Each by one statement of `tests/differential/cases/routine_corners.sql`.

**Cause.** `UPDATE OF` a generated column missed a change by a `BEFORE` trigger. A default for a parameter of a domain was not rounded. A `DO` inside
a `DO` could not commit. A loop over a writing `WITH` could roll back and go on. Overloads that differ only by a domain were called ambiguous.

**Fix.** Each follows PostgreSQL now, but for the last, which gives `0A000`: a value has only its base type here.

**Test.** That file, and `RefusalTest`.

**Cost.** None.
