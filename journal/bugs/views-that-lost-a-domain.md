# Views that lost or changed a domain did not load from a dump

**Found by** the tester of clients. 0.3.0 has it too.

**Cause.** A domain is only a note beside its base type, and these places compared the types alone. PostgreSQL refuses all three statements, and so their dumps.

| View | Fix |
|---|---|
| `WITH RECURSIVE` that starts from a column of `cents`, and adds to it | `42804`, as in PostgreSQL. Only a new view is tested, so stored ones and plain queries run as before |
| `CREATE OR REPLACE` turned an enum into a domain over it, and another view compared that column with no cast | `42P16`, as in PostgreSQL, but only while other views read it. Otherwise the dump loads, and a broken view must stay easy to replace |
| `SELECT amount ... GROUP BY amount::bigint` | `42803`, as in PostgreSQL, for a new view |

In the last, the two expressions are one for `same_expr`, on which indexes and stored views rely. PostgreSQL tells them apart only where
no operator has converted the value, so a simple rule would refuse `amount + 1` under that grouping, which is valid.
So `require_domains_grouped` refuses only a use that keeps the domain: an output, a sort key, `IS NULL`, or a `COALESCE` or `CASE` of such values.

**The fix refused too much,** as the tester of the fixes found. PostgreSQL keeps the domain in `(array_agg(amount))[1]`, `(ARRAY[amount])[1]` and
`unnest(ARRAY[amount])`, and we did not. That had also broken the dump of such a view, both ways. `domain_of` now follows these. It also follows a function in `FROM`. An array that comes
out of a subquery or a view carries `OutputColumn::element_domain`. I first let a `UNION` drop that when its sides differ, as for plain values, but for arrays PostgreSQL keeps the first side's type.
The element lacks the scale of a domain over `numeric(12, 2)`, so the view could not replace its stub in a dump. Giving it the scale would have changed the columns of stored views,
so a view's column now takes any value of its domain (`ViewColumn::takes`).

**Tests.** `tests/differential/cases/views_over_domains.sql`.

**Cost.** Tideline now refuses such a recursive view in its own older dumps too. The changelog says how to mend one.
