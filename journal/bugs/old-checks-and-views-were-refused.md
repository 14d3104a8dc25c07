# A check and a view of 0.5.0 stopped working

**Found by** the check of the fixes to SQL. A check with `{1, 2}` gave `2201B` at each insert. A view that showed the column of `USING`, and grouped by its narrower side, gave `42803`.

**Cause.** Both are stored as text, which two fixes had begun to read by PostgreSQL's stricter rules.

**Fix.** Loading escapes a malformed bound, and a new definition with one is refused at once. In a view, grouping takes either side of an inner join's `USING` for the other.

**Test.** `tests/cluster/test_upgraded_definitions.py`.

**Cost.** Such a view loads into a shard, but not into PostgreSQL.

**A wrong guess.** Binding the view again by the old rule after `42803`. Grouping is checked while the reader is planned, which is too late for that.
