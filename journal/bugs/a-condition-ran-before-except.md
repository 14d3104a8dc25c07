# A condition outside an `EXCEPT` was tested before it

**Found by** the outside check of clients. With `WHERE scale(amount) = 2` outside, a reconciliation listed 10.50 as unmatched although the other side had 10.5. `ref::int > 0` failed on a row that `EXCEPT` removes, and `100 / amount` on a group that `HAVING amount <> 0` removes.

**Cause.** Every condition was handed to both sides of a set operation, and to the rows of a grouped query. PostgreSQL hands none past `EXCEPT`, and tests a `HAVING` on the keys first.

**Fix.** In those two places only plain comparisons of columns pass. They cannot fail for a row, and judge equal values alike. The first version judged a condition before the select list's expressions were put into it, which its check found.

**Test.** `tests/differential/cases/conditions_outside_subqueries.sql`.

**Cost.** A condition on an expression no longer reaches an index there. Passing none at all would have made a lookup by key in such a view read both tables.
