# A call with a partition's row went to another overload

**Found by** the second check of the fixes to SQL. With `f(anyelement)` and an `f` of the parent, 0.5.0 called the first, and this release the second. PostgreSQL calls it ambiguous.

**Cause.** The row took its parent's type before the choice, and so matched exactly.

**Fix.** It does so only if no overload takes it as it is. Programs keep the function that they had.

**Test.** `PartitionRoutineTest.ARowPassesForItsParentsOnlyIfNoOverloadTakesIt`.

**Cost.** None.
