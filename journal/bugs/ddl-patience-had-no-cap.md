# Waiting DDL held payments up for longer and longer

**Found by** the review of the journal's caveats; `old-snapshots.md` admitted it.

**Cause.** Behind readers that always overlap, a request doubled its patience until it outlasted a whole reader.

**Fix.** Patience stops at 1 s. From then on the request rests for 4 s after each try, so that the table is open most of the time.

**Test.** `LocksTest.ALockBehindOverlappingLongReadersHoldsOthersUpForABoundedTime`.

**Cost.** Behind transactions of over a second that always overlap, DDL waits until there is a gap or `lock_timeout` ends it. It may start up to 4 s after the last has gone.
