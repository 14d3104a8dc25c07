# A view may show the ungrouped side of `USING`

**Found by** the second check of the fixes to SQL. PostgreSQL and 0.5.0 refuse `SELECT b.id FROM a JOIN b USING (id) GROUP BY a.id`. In a view it now passes if `b.id` is wider, and shows 1 for 1.0.

**Cause.** So that views of 0.5.0 load, the merged column may stand for the left side. Grouping cannot tell it from `b.id`, as both have one slot.

**Fix.** Open. Undoing that would make stored views unreadable, which is worse.

**Test.** `test_a_view_cannot_show_the_ungrouped_side_of_using`, an expected failure.

**Cost.** The value is equal, but may lose its scale.
