# A concurrent build of an index failed beside `VACUUM FULL`

**Found by** the check of the fixes to SQL. The build gave `40001`.

**Cause.** It holds no lock between its two transactions, and the second sought its index by the tree. A rewrite in between gives the index a new one.

**Fix.** It seeks the index by its oid, and fills whichever tree that has. Writers have kept that tree in step since it was made, so S10 holds. If the other statement has built the index, nothing is left to do.

**Test.** `OnlineIndexTest.OutlastsWhatRenewsItsTreeBetweenItsTransactions`.

**Cost.** None.
