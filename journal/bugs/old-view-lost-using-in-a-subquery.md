# A grouped view of 0.5.0 failed if a subquery read the column of `USING`

**Found by** upgrading 450 generated views. Three gave `42803`, such as `SELECT (SELECT id) FROM a JOIN b USING (id) GROUP BY a.id`.

**Cause.** `id` now means the wider side. [The allowance for old views](view-shows-the-ungrouped-side-of-using.md) left out subqueries.

**Fix.** The wider side becomes a further key, which splits no group of equal values.

**Test.** `test_a_grouped_view_keeps_the_column_of_using_in_a_subquery`.

**Cost.** The subquery sees the wider side's value. The view's dump does not load if it also names that side.
