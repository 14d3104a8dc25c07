# The log command claimed to have searched log that had expired

**Found by** the outside check of repositories.

**How it showed.** With a kept backup, it said that the archive reached over the expired span.

**Cause.** It took the oldest chunk for the archive's start.

**Fix.** It gives the start of the unbroken archive, and says so whenever its range reaches into expired log.
Our first version still gave position 0 while no chunk followed the cut. Its test failed in 14 runs of 20, which we first blamed on a chunk that straddles the cut.

**Test.** `tests/cluster/test_unbroken_past.py`.

**Cost.** None.
