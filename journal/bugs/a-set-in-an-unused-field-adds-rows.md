# A set-returning call in an unused field added rows

**Found by** the check of [the fix for repeated effects](two-expressions-repeated-their-effects.md), beside PostgreSQL 18.

**How it showed.** `SELECT ((ROW(ROW(1, generate_series(1, 3)), 2)::posting).debit).n` gave three rows, and PostgreSQL gives one. So did `NULL::int + generate_series(1, 3)`, also in 0.5.0.

**Cause.** PostgreSQL folds a target first, which can remove the call. Here set-returning calls were taken out of the targets before those were folded.

**Fix.** A target that has such a call inside it is folded first. Folding takes a field out of a row that has one, as it does for a volatile row.

**Not chosen.** Taking the field out while binding. That would have hidden the other fields from the check of grouping, and left the NULL.

**What the fix broke.** Its check found that `(NULL::int[])[1:generate_series(1, 3)]` now gave one row, where PostgreSQL and 0.5.0 give three. A slice, and a subscript of `jsonb`, are strict calls here and not there. Folding now leaves them if they hold a set.
[Other folds of PostgreSQL's](a-set-that-postgresql-folds-away-adds-rows.md) still differ.

**Test.** The last queries of `tests/differential/cases/repeated_effects.sql`.

**Cost.** None.
