# `ATTACH` let rows change under `SHARE` and `ACCESS EXCLUSIVE`

**Found by** the outside check of tables and indexes. A table's sum changed under `LOCK ... IN SHARE MODE`. A table that was locked just as it was attached could be written through its new parent.

**Cause.** `ATTACH` took the parent's lock for long work only weakly. And `LOCK` worked out a table's parents and partitions before its waits.

**Fix.** `ATTACH`, `DETACH` and `PARTITION OF` take what `SHARE UPDATE EXCLUSIVE` takes, as in PostgreSQL. Parents are locked until they stay the same, and each level's partitions are listed under its lock.

**Test.** `PartitionRulesTest.NothingIsAttachedUnderAShareLock` and `ALockThatWaitedForAnAttachment...`.

**Cost.** Those statements wait for a `SHARE` lock on the parent.
