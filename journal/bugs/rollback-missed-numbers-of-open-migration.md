# A rollback gave the numbers of an undone migration again

**Found by** the outside check of recovery.

**How it showed.** After `rollback --before-commit`, up to 1,500 of 1,500 ids were given twice. A restarted sequence with `CYCLE` also went back
behind rows that were kept.

**Cause.** A transaction that alters, restarts or swaps a sequence draws from a new tree. Those ranges lie before its commit record, and so before the
target, from where the log is read. For a cycling sequence, any latest number passed for a wrap.

**Fix.** A transaction that draws after changing the catalog logs those numbers again once it has ended, and its answer waits for that record. Reading
log from before the target was considered, but nothing says how far back an open transaction began. A sequence counts as wrapped only if it came
within one range of its limit.

**Test.** `GivenNumbersTest.AMigrationThatIsOpenAtTheTargetHidesNoNumber`, `NorDoesOneThatNeverCommits` and `ARestartDoesNotPassForACycle`.

**Cost.** One small record for each such sequence. Log of 0.5.0 lacks it.
