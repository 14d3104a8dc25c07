# Two kinds of expression repeated their effects

**Found by** the outside check of clients, beside PostgreSQL 18. A function that draws from a sequence ran more often here.

| Form | Cause | Fix |
|---|---|---|
| `array_agg(f() ORDER BY f())` | The key was evaluated by itself, so the rows were sorted by other values than they show | A key that repeats an argument takes its value |
| `(ROW(f(), g())::t).*` | Each field built the whole row | Folding takes the field out of a volatile row, also of one that is inside another |

**Test.** `tests/differential/cases/repeated_effects.sql`.

**Cost.** None.

## A third form, which stays

In `WHERE (a AND x) OR (a AND y)`, PostgreSQL's planner takes `a` out of the arms, even if it has effects. Here each `a` that is written runs at most once for a row. As [elsewhere in a condition](conditions-on-other-rows.md), the count follows from the plan.

**Tried.** Taking such a term out of the arms. It missed subqueries, which a condition does not compare by their text: 4 draws for PostgreSQL's 3. And a shared plan, whose literals are parameters, would then have differed from the text's own (S15). It was taken out again.

`test_a_term_that_both_arms_share_has_its_effects_once` is expected to fail. Over three rows, a subquery drew twice for PostgreSQL's once, and a plain `nextval` five times for its three.
