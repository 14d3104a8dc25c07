# A locking read that had waited mixed old and new versions

**Found by** the outside check of queries, on 0.3.0.

**How it showed.** Behind an update, `SELECT ... FOR UPDATE` gave a balance of 5 that had passed `available >= 50`, where `available` came from a `LATERAL`
subquery. It also kept an outer join's partner that `ON` now ruled out, kept the old value of a subquery that `ORDER BY` named, and dropped a pair of
locked rows that matched both before and after a transfer.

**Cause.** Each locked table had an operator of its own, which replaced that table's values and tested only the top-level conditions.

**Fix.** One operator (`exec/row_locks.cpp`) brings all locked rows up to date. It then goes through the `FROM` list in order: it computes subqueries without `FROM`
again, tests each outer join's `ON`, tests the conditions, and evaluates again the outputs that the sort had needed. As in PostgreSQL, the rows of other tables stay those that were read.

Any other `LATERAL` item gives `40001` if a value that it reads has changed. Run again it could give any number of rows, none of which is the one at hand.
PostgreSQL keeps the stale row of such a function or aggregate, and tests a plain subquery's again.

**Test.** `tests/differential/test_waiting_statements.py`, "locking reads" and the lateral query.

**Cost.** That `40001`, at `READ COMMITTED`.
