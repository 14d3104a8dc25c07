# A subquery drew from a sequence after the sort

**Found by** the check of the fix for `OFFSET`. 0.3.0 has it too.

**How it showed.** In `SELECT n, (SELECT nextval('s') + 0 * n) FROM t ORDER BY n`, with or without `OFFSET`, rows got other values than in PostgreSQL.

**Cause.** We computed every output after the sort. PostgreSQL does so for a volatile one, but does not look into subqueries for that.
It puts such an output off only if it costs over ten operators, and a `LIMIT`, a cursor or another output gives a reason to. The first fix missed cursors and an outer `LIMIT`.

**Fix.** `targets_before_sort` follows that rule for outputs with effects. A correlated subquery that reads a relation counts as costly.
SQL leaves the order open, so the two can still differ where they read the rows in another order, or one sorts and the other reads an index.

**Test.** The queries of `unsorted` in `tests/differential/cases/order_of_effects.sql`.

**Cost.** Under `ORDER BY` and `LIMIT`, a cheap subquery with effects runs for every row, as in PostgreSQL.
