# A cascade failed before its child's trigger had run

**Found by** `test_concurrent_schedules[cascading triggers]` at seed 51009. At `REPEATABLE READ`, a cascade met a child that was inserted after the snapshot. Both servers gave `40001`, but only PostgreSQL had run the child's `BEFORE` trigger, which showed in a sequence.

**Cause.** The test against the snapshot came before the write.

**Fix.** It is still made then. If the child has such a trigger, it fails the statement after the write, which is rolled back with it.

**Test.** `ForeignKeyTest.ACascadeFailsAtANewerChildAfterItsTrigger`.

**Cost.** None. By reading, a child that was only updated since the snapshot still fails before its trigger.
