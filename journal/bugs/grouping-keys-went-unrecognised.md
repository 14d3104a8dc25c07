# Grouping keys went unrecognised, so subtotals lost their labels or vanished

**Found by** the outside check of queries and built-in functions.

**How it showed.** Under `ROLLUP`, a subquery that was both an output and a key was NULL in subtotals, and `HAVING` kept or dropped the wrong ones.
Without sets there was a false `42803`. A window call that was repeated in the `ORDER BY` of a `DISTINCT` gave `42P10`.

**Cause.** Each subquery and window call had a number of its own, by which `same_expr` told them apart. `HAVING` was split at each `AND` before its
keys were sought, and comparisons leave out a cast of `varchar` to `text`. Two equal outputs were merged into one key.

**Fix.** `Repeats` compares the syntax of subqueries and window calls, with each column as it was bound. Sharing one plan between equal subqueries was
simpler, but two calls of `nextval` would have become one. `HAVING` is split after its keys are found, the omitted cast is matched, and keys are told
apart by their outputs.

**Test.** `tests/differential/cases/grouping_keys.sql`.

**Cost.** Two subqueries are equal only if they are written alike, but for how their columns are qualified. PostgreSQL also takes `1` for `1::int`.
