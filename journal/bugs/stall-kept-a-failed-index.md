# After a stall, a failed build left its index in force

**Found by** running the tests of SQL with a thread held for 2.5 s at random readings of the clock.

**How it showed.** `OnlineIndexTest.ADuplicateFailsWhicheverComesSecond` failed: after a `CREATE UNIQUE INDEX CONCURRENTLY` had failed, its index still refused a duplicate.

**Cause.** Giving the index up had one second in all, which was meant for its locks.

**Fix.** It has a second for each lock, and 30 s in all.

**Test.** That test, under those stalls. No test of the project can place the stall.

**Cost.** Beside writers that defeat each try, the build's error can come later.
