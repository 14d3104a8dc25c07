# Calls with effects ran too often in joins and subqueries

| How it showed | Cause | Fix |
|---|---|---|
| `jobs JOIN items ... WHERE pg_try_advisory_lock(jobs.id)` took each lock once for each item, so one unlock did not free it | Every volatile term waited for the whole joined row | `lessen_effects` also plans with the term's tables first, and takes that if it expects fewer calls |
| A subquery's `nextval` ran for rows that its reader's `due < clock_timestamp()` left out | A reader tests again what it passes down, so it passed down nothing volatile | A plain subquery with effects takes such a term over, and the reader drops it |

**Why not always test it on its own table,** as PostgreSQL does. A join that selects few jobs would then lock all the others, which 0.4.0 did not.
PostgreSQL's count follows its own plan, so no rule gives that count every time. Ours rests on estimates too, and the manual says how to fix it.

**Checked** with 2,500 random joins of up to three tables and subqueries, inner and outer, with skewed keys. All rows were PostgreSQL's.

| Calls, against PostgreSQL 18 | 0.4.0 | All effects placed together | Each on its own tables |
|---|--:|--:|--:|
| More | 812 | 484 | 438 |
| The same | 1,394 | 1,773 | 1,813 |
| Fewer | 294 | 243 | 249 |

Of a sample of those with more, most read a table that cannot come first (the optional side of an outer join), or rest on an equality that PostgreSQL carries
from one table to the other. Remembering each row's outcome, and testing only joined rows, would bound the calls under any plan. That needs an identity for the rows
of every kind of relation, and was not built.

**Not moved:** a reader's volatile term stays outside a subquery that is joined to other tables, or is a set operation.

**Which functions.** They were picked by name, in the planner. Now `Function::has_effect` says so where each is defined, and filters are built by `filter_of`.

**Test.** The queries of `chores` in `tests/differential/cases/order_of_effects.sql`.
