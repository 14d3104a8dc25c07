# A deferred key was checked in the turn of its row's first write

**Found by** the trigger generator, at seed 230. A row was inserted and then updated. The commit gave `23503` before a deferred trigger that PostgreSQL fires first, and that may add the parent.

**Cause.** PostgreSQL queues a new check for each version that a transaction writes over its own, and skips those of dead versions. Here an update of other columns queued none.

**Fix.** Once a transaction has queued a deferrable trigger, such an update queues a check that supersedes the row's earlier ones. Without such a trigger nobody can tell, so nothing changes.

**Test.** `tests/differential/cases/turns_of_deferred_keys.sql`.

**Cost.** In such a transaction, updates of a table with a deferrable key go row by row. Its commit holds about 100 bytes for each row that was written twice.
