# Views that lost or changed a domain did not load from a dump

**Found by** the tester of clients. 0.3.0 has it too.

**Cause.** A domain is only a note beside its base type, and these places compared the types alone. PostgreSQL refuses all three statements, and so their dumps.

| View | Fix |
|---|---|
| `WITH RECURSIVE` that starts from a column of `cents`, and adds to it | `42804`, as in PostgreSQL. Only a new view is tested, so stored ones and plain queries run as before |
| `CREATE OR REPLACE` turned an enum into a domain over it, and another view compared that column with no cast | `42P16`, as in PostgreSQL, but only while other views read it. Otherwise the dump loads, and a broken view must stay easy to replace |
| `SELECT amount ... GROUP BY amount::bigint` | **Open**, and not tried |

In the last, the two expressions are one for `same_expr`, on which indexes and stored views rely. PostgreSQL tells them apart only where
no operator has converted the value, so a simple rule would refuse `amount + 1` under that grouping, which is valid.

**The fix refused too much,** as the tester of the fixes found. PostgreSQL keeps the domain in `(array_agg(amount))[1]`, `(ARRAY[amount])[1]` and
`unnest(ARRAY[amount])`, and we did not. That had also broken the dump of such a view, both ways. `domain_of` now follows these. It does not follow an array
out of a subquery, nor a function in `FROM`: those stay **open**, with no test, and can be refused where 0.3.0 took them.
The element also still lacks the scale of a domain over `numeric(12, 2)`, so PostgreSQL's dump of such a view does not load here, as under 0.3.0. That was not tried.

**Tests.** `tests/differential/cases/views_over_domains.sql`. The last two of `tests/known_issues/test_open_dumps.py` are expected to fail.

**Cost.** Tideline now refuses such a recursive view in its own older dumps too. The changelog says how to mend one.
