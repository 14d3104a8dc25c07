# Catching up on a saturated disk

## Problem

On a machine whose disk gave some 800 MB/s, the drill asked for 40,000 `receipts` a second and got 10,000 to 18,000. In two
runs of three, the old primary had not caught up after 90 s; in the third it took 26 s. The version before
[patches](patches.md) took 19, 24 and 19 s. We would never have seen this on the faster disk that we tuned on.

It was reproduced beside a `fio` job with 32 MiB in flight. Sampling the node's kernel stacks showed two causes.

1. **A fixed share of the queue.** Bulk transfers had 1 MiB in flight for each process. A flush carries whatever arrived
   during the last one, so the log's share grows with the disk's latency, here to 1.8 MB. Reading log for the standby got
   what the archive and the checkpointer left of that 1 MiB, and the checkpointer had just been given three threads.
2. **Small segments.** A restarted node sized its segments by the rate that it had flushed. Making one takes about six
   trips to the disk, so 2 MiB segments kept that rate low, and the rate kept the segments small. The receiver also waited
   while a segment was filled with zeros, 256 KiB at a time.

## Options

| Option | Verdict |
|---|---|
| No limit on catching up | What we had at first. On a healthy shared disk the primary [fell from 40,000 to 25,500 a second](checkpoints.md) |
| All bulk work in proportion to the flush | Latency raises the flush and the flush raises latency. By arithmetic it runs away unless the disk has twenty times the log's rate |
| Slowing commits while a node catches up | Payers would pay for a standby's trouble |
| A line of its own, as wide as 1 GB/s needs at the present latency, from 1 to 4 MiB (chosen) | As before on a healthy disk, and several times the log's share on a slow one |

Segments now also double each time that making one holds the log up, and zeros are left out once anybody waits. A copy
takes 8 MiB at a time, because under load each batch waits for an update of the consistency point.

| Rejoin under overload, one run each | Before | After |
|---|--:|--:|
| Beside 32 MiB in flight, away for 10 s | Not in 60 s | 3.8 s |
| Beside 8 MiB in flight, away for 16 s | Not run | 9.6 s by pages; 5.3 s by log |

The cost falls on a primary that shares the disk. In one pair of runs of `ledger` at 40,000 a second, the rejoin took 0.51 s
against 0.71, and p99 during it was 32 ms against 6.
