# A condition is evaluated on other rows than in PostgreSQL

**Open.** Found by the tester of clients, as leads, and then repeated beside PostgreSQL 18. No fix was tried.

| Statement | Here | PostgreSQL |
|---|---|---|
| `WHERE pg_try_advisory_lock(id) AND queue = 7` | Locks rows of other queues too | Tests the cheaper condition first |
| `min(id), max(id)` with `nextval` in `WHERE` | Draws for every row | Draws for one row at each end of the index |
| An `UPDATE` with `NOT EXISTS` that waited for its row | Tests the row's new version, and may skip it | Keeps what its anti-join found, and updates it |

The first two depend on PostgreSQL's plan. In the third, the row that we skip no longer meets the condition.

One more lead did not repeat in the form tried: an upsert that waited for `FOR SHARE` drew once from its sequence, as in PostgreSQL.

**Tests.** `tests/known_issues/test_open_conditions.py`, expected to fail.
