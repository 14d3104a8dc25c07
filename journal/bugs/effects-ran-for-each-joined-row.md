# Calls with effects ran too often in joins and subqueries

| How it showed | Cause | Fix |
|---|---|---|
| `jobs JOIN items ... WHERE pg_try_advisory_lock(jobs.id)` took each lock once for each item, so one unlock did not free it | Every volatile term waited for the whole joined row | `lessen_effects` also plans with the term's tables first, and takes that if it expects fewer calls |
| A subquery's `nextval` ran for rows that its reader's `due < clock_timestamp()` left out | A reader tests again what it passes down, so it passed down nothing volatile | A plain subquery with effects takes such a term over, and the reader drops it |

## The first fix

**Why not always test it on its own table,** as PostgreSQL does. A join that selects few jobs would then lock all the others, which 0.4.0 did not.
PostgreSQL's count follows its own plan, so no rule gives that count every time. Ours rests on estimates too, and the manual says how to fix it.

**Checked** with 2,500 random joins of up to three tables and subqueries, inner and outer, with skewed keys. All rows were PostgreSQL's.

| Calls, against PostgreSQL 18 | 0.4.0 | All effects placed together | Each on its own tables |
|---|--:|--:|--:|
| More | 812 | 484 | 438 |
| The same | 1,394 | 1,773 | 1,813 |
| Fewer | 294 | 243 | 249 |

## Which of those follow PostgreSQL's plan

I had guessed that all did. That was wrong. Another 2,500 joins of the same kinds counted their calls with `nextval`. Where ours made more, PostgreSQL ran the query
in up to 108 ways: six sets of statistics (none, true ones, and four false sizes for the same rows), collapse limits of 1 and 8, and nine sets of `enable_*`.
Our counts vary a little between runs.

| Calls, against PostgreSQL 18 | Before | With 1 to 3 | With 1 to 5 |
|---|--:|--:|--:|
| More, and PostgreSQL's count is the same in all 108 | 151 | 45 | 29 |
| More than in all 108, whose counts differ | 44 | 24 | 9 |
| More, but some plan of PostgreSQL's makes at least as many | 297 | 180 | 179 |
| The same | 1,408 | 1,371 | 1,421 |
| Fewer | 600 | 880 | 862 |

1. **An outcome is remembered.** A term is tested when its row first joins, and a slot keeps the result until that step's next row. Joins are nested loops, so rows need no identity.
   A row that the join drops now gets no call, unless 4 applies. The cost: joins after the next one do not sort their probes when their table is on disk.
2. A subquery that has joins takes over its reader's effect, unless the reader's joins may drop its rows.
3. A strict volatile term turns an outer join into an inner one, so its table can come first.
4. A term is tested ahead of a step that has effects of its own. Without this, 1 ran those for rows that the term rejects.
5. `a = b AND b = 1` gives `a = 1` to a subquery with effects.

All rows were PostgreSQL's. In 8,288 further joins with advisory locks they were too, and no returned row lacked its lock.

## What PostgreSQL decides before it plans

Most of the 29 came from that. Four kinds were plain. They were measured in two steps, not each by itself.

6. A join with a side that is plainly empty reads nothing: `WHERE false`, or `IS NULL` on a `NOT NULL` column, also inside subqueries.
7. A comparison of columns whose values are fixed, by an equality or by a subquery of constants, is tested before any row is read. If it decides an `OR`, the call in that is dropped.
8. A term that reads just one table's primary key, through a subquery whose join repeats the row, is tested once for the repeats that follow one another.
   It had looked like an `EXISTS` that ran twice for a row, but there were two rows. Equal values of other columns cannot share a call, since they may be of different rows.
9. `x IN (SELECT ...)` makes the outer join that gives `x` an inner one.

| Calls in the same 2,500 joins, against PostgreSQL 18 | With 1 to 5 | With 1 to 8 | With 1 to 9 |
|---|--:|--:|--:|
| More, and PostgreSQL's count is the same in all 108 | 29 | 19 | 18 |
| More than in all 108, whose counts differ | 9 | 7 | 7 |
| More, but some plan of PostgreSQL's makes at least as many | 179 | 171 | 175 |
| The same | 1,421 | 1,435 | 1,431 |
| Fewer | 862 | 868 | 869 |
| Other rows than PostgreSQL's | 0 | 0 | 0 |

**The rest are no wrong answers.** PostgreSQL's manual promises no count. "Function Volatility Categories" says that a volatile function is evaluated again at every row
where its value is needed, which sets no upper bound. "Expression Evaluation Rules" leaves the order undefined, and warns against relying on side effects in `WHERE` and `HAVING`,
since the planner reorganizes them. In these joins the drawn number did not decide a row. Where it does, the rows follow the plan on both systems.
Matching the last 25 would take merging subqueries into their reader's join, and testing terms in PostgreSQL's very order.

**Fewer calls** are left alone: they are calls for rows that are not returned, or repeats. PostgreSQL's count was the same in all 108 ways for 176 of 860 such queries.

**Not moved:** a reader's volatile term stays outside a set operation, and outside a subquery whose rows a join may drop.

**Which functions.** They were picked by name, in the planner. Now `Function::has_effect` says so where each is defined, and filters are built by `filter_of`.

**Test.** The queries of `chores` in `tests/differential/cases/order_of_effects.sql`.
