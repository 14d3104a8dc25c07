# A write to partitions skipped a trigger that it had added

**Found by** the second check of the fixes to SQL. A function in an `INSERT` created a trigger that vetoes rows. PostgreSQL stored none, 0.5.0 refused, and this release stored all.

**Cause.** The fix that lets `CREATE TRIGGER` pass a deferred key also let it pass running statements.

**Fix.** It passes only pending events. Under a running statement or an open cursor it gives `55006` again.

**Test.** `PartitionRoutineTest.AWriteCannotAddATriggerThatItWouldSkip`.

**Cost.** PostgreSQL allows it.
