# A condition outside a locking subquery did not limit its locks

**Found by** the outside check of queries, on 0.3.0: `SELECT * FROM (SELECT * FROM jobs FOR UPDATE) s WHERE id = 1` locked every job, so that `SKIP LOCKED` found none.

**Cause.** `SelectPlanner::over_rows` moved nothing into a query that locks. That is needed only for the reader's order, since a row that changes during the wait is out of place.

**Fix.** Conditions move in, and are tested again after a wait like the query's own. Orders still do not.

**Test.** `tests/differential/test_waiting_statements.py`. **Cost.** None.
