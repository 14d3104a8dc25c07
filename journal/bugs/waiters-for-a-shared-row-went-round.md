# Waiters for a shared row went round and round

**Found by** reading the queues for rows, while [looking for a convoy](../row-convoy.md).

**How it showed.** Several writers waited for a row that another held `FOR SHARE`, and the first of them gave up. The others then kept
beginning their waits anew: 1,152 times in the test's 30 ms. Each new wait also starts its `lock_timeout`, and its 20 ms to the search for deadlocks, anew.

**Cause.** Whoever became first in a queue went to look at the row again. A waiter for a sharer leaves the queue to look, which made
the next one first, and then joins at the end.

**Fix.** Whoever becomes first goes on waiting if the holder that it saw still holds. That also spares waiters for other rows a look, and a longer timeout.

**Test.** `LocksTest.WaitsForASharedRowGoOnWhenTheFirstGivesUp`.
