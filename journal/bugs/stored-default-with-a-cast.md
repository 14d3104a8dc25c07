# A stored default argument was missed if it needed a cast

**Found by** the check of the fixes to SQL. A check kept `bigint DEFAULT 1000` after the default had changed.

**Cause.** The guard compared texts, and storing spells out an implicit cast.

**Fix.** Both sides are compared without their casts.

**Test.** `StoredCallTest.ADefaultArgumentThatNeedsACastStays`.

**Cost.** None.
