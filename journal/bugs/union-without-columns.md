# A UNION without a select list always gave a row

`DELETE ... WHERE EXISTS (SELECT FROM a ... UNION SELECT FROM b ...)` therefore removed every row.

**Cause.** Duplicates were removed by grouping on all columns. With none, that is a plain aggregate, which gives a row for no input.

**Fix.** Such rows are grouped by a constant. `LIMIT 1` would also answer rightly, but would skip the effects of later rows.

**Siblings.** `INTERSECT`, `EXCEPT`, `GROUP BY` and recursive `WITH` were right. `GROUP BY ()` is refused. `SELECT DISTINCT *` over no columns had the bug,
and is now `42601`, as in PostgreSQL. PostgreSQL 18.6 itself never ends `WITH RECURSIVE r AS (SELECT FROM t UNION SELECT FROM r)`, so that is not compared.

**Test.** `tests/differential/cases/no_columns.sql`.
