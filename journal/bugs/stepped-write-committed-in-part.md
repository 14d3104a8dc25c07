# A write that was read in steps committed in part

**Found by** the outside checks of clients and of schema changes, on 0.3.0.

**How it showed.** After `MOVE` or `FETCH` on the portal of a write, `COMMIT` saved the debit without the credit. With a row limit, `EXPLAIN ANALYZE` of a write
left its key checks to the next statement, or lost them to a `ROLLBACK TO`.

**Cause.** Only Execute knew that a write must run whole, and only for plans that count their rows. Describing a `FETCH` also started its portal.

**Fix.** `Portal::expect_steps` is the one rule for Execute, `FETCH` and `MOVE`: whatever is not a plain query runs to its end at once, and keeps its rows.

**Test.** `PortalTest.AWriteRunsToItsEndAtItsFirstStep` and the two after it; `tests/differential/test_portals.py`, which agreed with PostgreSQL in 1,200 random episodes.

**Cost.** None, but for the kept rows.
