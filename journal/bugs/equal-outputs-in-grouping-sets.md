# Of two equal grouping keys, expressions read the wrong one

**Found by** the check of the fixes to SQL. `HAVING` saw NULL in other sets than in PostgreSQL.

**Cause.** They read the first in `GROUP BY`. PostgreSQL reads the first in the select list.

**Fix.** So do we.

**Test.** `tests/differential/cases/false_refusals.sql`.

**Cost.** None.

**A wrong guess.** That `GROUPING()` follows the same rule. PostgreSQL gives it the first in `GROUP BY`.
