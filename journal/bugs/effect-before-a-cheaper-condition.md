# A condition had its effect on rows that a cheaper one leaves out

**Found by** the tester of clients, as a lead, and then repeated beside PostgreSQL 18. 0.3.0 has the same code.

| How it showed | Cause | Fix |
|---|---|---|
| `WHERE pg_try_advisory_lock(id) AND state = 'new' LIMIT 1` locked finished jobs too | Conditions were tested as written. PostgreSQL tests the cheaper first | `with_effects_postponed` moves such a term behind all cheaper ones |
| The same with the cheaper condition outside a subquery, in an arm of an `OR`, in `HAVING`, or on a row that was waited for | Each builds its own list of terms | Each list passes through it |
| `state = 'new' AND pg_try_advisory_lock(id)` locked jobs whose state is NULL | A filter went on past a NULL term, as `AND` must for its value | `Slots::passes` stops at the first term that is not true |
| `min(id) ... WHERE pg_try_advisory_lock(id)` locked every row | A volatile condition ruled out reading just the end of the index | It no longer does |

The count of operators now includes `IN` lists, `IS DISTINCT FROM` and a widened argument, as PostgreSQL's does. Outputs before a sort use it too.

**Why not PostgreSQL's whole order.** It also moves an effect forward: with a `bigint` id and no index on `state`,
`state = 'new' AND pg_try_advisory_lock(id) LIMIT 1` took 6 locks there, 1 with an index, and 1 here. Other terms keep
their order too, since one may guard the next against an error.

**The first fix had a bug of its own.** It moved a `set_config` past a `current_setting` that followed it, to reach a cheaper third term,
and the query lost its rows. It also missed the NULL, because [its cases did not run](written-cases-did-not-run.md).

**So had the second,** as the tester of these fixes found. It let stable terms move too, and so put `due > now() - interval '1 day'` behind the
`ref::int` that it guarded, which failed with `22P02`. Now only terms that take a lock, use a sequence or stop a session move at all.
It also stopped an aggregate's `FILTER` at a NULL, which PostgreSQL does not. That is undone.

**Checked** with 3,000 random conditions on one table with NULLs, by the number of draws and locks:

| Against PostgreSQL | Before | After |
|---|--:|--:|
| More | 1,535 | 5 |
| The same | 881 | 2,139 |
| Fewer | 584 | 856 |

The five have `clock_timestamp()` outside a subquery, and [stay open](conditions-on-other-rows.md) with joins.
80 that were the same now run for fewer rows. Most of those that were read have `IN (SELECT ...)` or `a = 1 OR a = 2`, which are cheap here.

**Tests.** The queries of `queued` in `tests/differential/cases/order_of_effects.sql`, and
`test_a_row_that_is_judged_again_has_no_effect_if_a_cheaper_condition_fails`.

**Cost.** A query that counted on an effect for every row may now have fewer. `min` and `max` together test a row twice if both reach it, as in PostgreSQL.
