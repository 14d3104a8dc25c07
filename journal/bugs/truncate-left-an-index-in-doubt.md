# After `TRUNCATE`, an index awaited a rebuild that never came

**Found by** the second check of the fixes to SQL. Every write to the table gave `40001` until a restart or `REINDEX`.

**Cause.** An invalid index of 0.5.0 is not in doubt, so the primary had nothing to settle when it began. `TRUNCATE` then made it valid, and did not mark it as new.

**Fix.** It marks the indexes that it empties.

**Test.** `test_an_invalid_index_that_truncate_mends_is_not_doubted`.

**Cost.** None.
