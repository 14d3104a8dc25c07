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

**Cost.** One small record for each such sequence.

## Log of 0.5.0, which lacks that record

**A wrong guess** above: the log does say how far back to read. A commit's summary lists the trees that it made, and each root was logged with its serial.

**Fix.** If a commit past the target defines a sequence, and made a tree whose root is not in that log, the rollback reads back in doubling steps until it meets the root. It takes only the ranges on those pages, and their later names.
If the archive ends first, it says that numbers may repeat. A transaction that never commits needs nothing: its tree goes, and PostgreSQL gives those numbers again too.

**Test.** `test_a_rollback_passes_the_numbers_of_an_open_migration`.

**Cost.** Up to four times the log since that tree was made is read, also if 0.6.0 wrote it.
