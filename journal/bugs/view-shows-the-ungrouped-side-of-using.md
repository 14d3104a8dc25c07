# A view may show the ungrouped side of `USING`

**Found by** the second check of the fixes to SQL. PostgreSQL and 0.5.0 refuse `SELECT b.id FROM a JOIN b USING (id) GROUP BY a.id`. In a view it now passes if `b.id` is wider, and shows 1 for 1.0.

**Cause.** So that views of 0.5.0 load, the merged column may stand for the left side. Grouping cannot tell it from `b.id`, as both have one slot.

**Fix.** Binding notes where a new view names the right side itself, and grouping lets only the merged column stand for the left side. The reverse, `a.id` grouped by `b.id`, had passed too.

**Test.** `tests/differential/cases/grouping_keys.sql`.

**Cost.** None. As in 0.5.0, a view may still show `id` and group by `a.id`, so that its dump loads.
