# Bulk updates outran clean-up

**Found by** the outside check of memory and growth.

**How it showed.** Four clients updated a table of 60 MB without a pause. Its pages passed 2 GiB in 40 s, though no snapshot was old.

**Cause.** One thread reads and frees the pages of earlier versions. Counters showed it busy all of the time, with more to do after each round.
Writers were held back only for rows that clean-up must visit, such as erased ones, and a plain update leaves none.
The wait also ended after a second, however large the transaction had been.

**Fix.** Each whole page of versions that a transaction leaves is a chore too. So a payment, which leaves less than a page, still never waits.
A session's longest wait doubles each time that it runs out, until clean-up has caught up. A cancel, a timeout or a change of role ends it.

**Test.** `UpdatesThatLeaveWholePagesOfVersionsWaitForCleanUp`, and `Backlog.WaitsLongerEachTime...`. They replace an expected failure that measured the files,
since clean-up may fall behind for a second, and what that is in bytes depends on the machine.

**Cost.** Bulk writers go at the pace of clean-up. With eight of them on 50 MB, in one run each on a crowded machine:

| | Pages after 5, 10, ... 30 s, in MiB | Updates | The longest |
|---|---|--:|--:|
| Before | 410, 710, 1,030, 1,222, 1,478, 1,798 | 333 | 1.4 s |
| After | 365, 410, 410, 410, 410, 410 | 224 | 2.3 s |
