# A long queue for a table woke all at once, and payments waited behind it

**Found by** the outside script `table_lock_queue_cubic`, which was wrong in one quiet run of four: the slowest payment took 484, 11, 163 and 92 ms, where 250 are allowed.

**Cause.** All lock waits share one mutex, which passes from sleeper to sleeper. Each of 800 waiters woke for the end of its own patience and walked the queue. All woke again when the holder
left, though only the first could go on. A counter around the mutex showed waits of 60 to 140 ms at those two moments, in every run. Only a payment that met another's row just then
needed the mutex, but it then needed it three or four times. That is probably the spread; no slow payment was traced.

**Fix.** The first in the queue keeps time for all, and has them stand aside or bar again in one pass, asleep. A release wakes only those whom neither an earlier waiter nor another holder
keeps out. That last part was a sibling: each writer that left woke every waiter in `SHARE` mode. The longest wait for the mutex was then 1 to 5 ms, and the slowest payment 7, 5 and 16 ms. The script itself was right in 8 of 8 runs at a load of 17, with 7 to 90 ms.

**Wrong guess.** That the hash of strong locks sent payments on other tables through the mutex. The counter showed none.

**Test.** `LockQueueTest.*` count wakings among 40 waiters: about 140 and 36 needless ones before, where fewer than 10 are allowed.

**Cost.** A waiter's patience can end up to 2 ms late. If the first is busy sending to its client, the next search for deadlocks by any other makes the pass.
