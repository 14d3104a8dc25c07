# A condition is evaluated on other rows than in PostgreSQL

**No bug.** Found by the outside check of clients, as leads, and then repeated beside PostgreSQL 18. The cases on one table
[are fixed](effect-before-a-cheaper-condition.md). In those that remain, PostgreSQL's answer follows its plan.

## A subquery, after a wait for the row

An `UPDATE` of payments waits for one whose payee is being changed. We test the whole `WHERE` on the new version.
PostgreSQL's manual promises just that, under "Read Committed Isolation Level". It does so where the subquery is a filter.
Where it has made a join of it, it keeps the row that it had matched, or the lack of one.

| The new payee | Condition | PostgreSQL's plan | PostgreSQL | Here |
|---|---|---|---|---|
| Is barred | `NOT EXISTS (barred)` | Anti-join: hash, merge or loop | **Pays** | Skips |
| | The same with `OFFSET 0` or `OR false`; `EXISTS (...) = false`; `NOT IN`; correlated in an `ON` | Filter | Skips | Skips |
| Is allowed, as the old one was | `EXISTS (allowed)`, `IN (allowed)` | Join | **Skips** | Pays |
| | `EXISTS` with `OFFSET 0`; `IN` with `OR false`; `= ANY (ARRAY(...))` | Filter | Pays | Pays |

**Tried.** The second test left out each `NOT EXISTS` among the terms of `WHERE`. That gave PostgreSQL's answer in the first line, and broke
two forms of the second. Copying its rules for making a join would mend those. It was taken out all the same: its whole gain is that
a barred payee is paid, by a statement that says not to. `EXISTS` and `IN` were not tried. They would need the matched row, which a subquery here does not keep.

`test_a_subquery_judges_the_version_that_was_waited_for` holds our answer to that of PostgreSQL's filter.

## An effect in the condition of a join

`nextval('s') + jobs.id > 0`, over 9 jobs joined to 27 items. PostgreSQL's manual leaves the order of evaluation open.

| Draws | PostgreSQL's own choice | PostgreSQL, held to a plain nested loop | 0.4.0 |
|---|--:|--:|--:|
| All items | 9 | 27 | 27 |
| With a filter that passes 3 items | 9 | 3 | 3 |

**Tried.** The term was tested as soon as its own table is read, not once for each joined row. It still drew 27 times, since the
join starts from the items. To draw 9 times it must start from the jobs, which would draw 9 times in the second line too.
Neither order has fewer effects in both, so it was taken out.

Planning both ways, and taking the one with fewer calls, [mended that](effects-ran-for-each-joined-row.md), along with a volatile condition outside a subquery.

One more lead did not repeat in the form tried: an upsert that waited for `FOR SHARE` drew once from its sequence, as in PostgreSQL.

## Why neither is a bug

`test_postgres_judges_the_newest_version_under_one_of_its_plans` runs `NOT EXISTS`, `EXISTS` and `IN` on PostgreSQL, each with and without `IS TRUE`. The two mean the same, and PostgreSQL answers them differently. Ours is its answer without the join, which is the one that its manual describes.

`test_a_join_draws_as_often_as_one_plan_of_postgres` has joins in which we draw more often than PostgreSQL. With `OFFSET 0`, which only stops it from merging the subquery, it draws just as often. Its manual promises no count. That covers merged subqueries. The other joins among [the last 25](effects-ran-for-each-joined-row.md) rest on its manual alone.
