# Small transactions waited for seconds behind bulk updates

**Found by** the second check of the fixes to SQL. Beside eight bulk updaters, a transaction that deleted one row took up to 3.1 s. With 0.5.0 it took 0.15 s at most.

**Cause.** Pages of earlier versions had joined erased rows in one queue for clean-up, first come first served, and each wait could be twice as long as the last.

**Fix.** Rows and pages each have a queue. That of rows holds writers back when it did in 0.5.0, for a second at most. In both, a few chores may be taken from the next grant without a wait.

**Test.** `Backlog.AFewChoresPassAtOnceButNotWithoutEnd`. The stall showed only on a real disk: in memory, clean-up kept pace.

**Cost.** None.
