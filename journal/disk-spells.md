# Sharing a disk that has spells

**Problem.** At full size the rate swung between 7,000 and 53,000 within a run, the log was synced 130 times a second, and a run began slowly after loading. How much of that is the disk's?

The full-size load at a quarter of its size (2 million accounts, 532 MiB of cache, receipts from 128 clients, flat out), on a quiet 32-core EPYC with the primary on its virtual disk.
Six runs, with stubs, merging and the cheaper collection. [A trial build](prototypes/disk-spells.patch) switched the scheduler every three seconds, and timed the log's writes and syncs.

## The swings are the disk's

It has two states, which last from 5 to 20 s whatever the node does.

| | Good spell | Bad spell |
|---|--:|--:|
| MB/s, read and written | 1,050 to 1,500 | 520 to 700 |
| Payments a second | 63,000 to 95,000 | 30,000 to 45,000 |
| The log's write; its sync, ms | 1.2 to 1.6; 0.7 | 4 to 5.5; 1.4 |
| Syncs a second | 400 to 560 | 135 to 200 |
| A miss, ms | 0.7 to 1.4 | 4 to 5.7 |
| Transfers under way | 23 to 37 | 27 to 50 |

A bad spell also comes when nothing but the log is written: 400 MB/s, 5 ms a write. So the few syncs are not the queue's doing. The log's own batch is 2 MB, and takes that long.
A payment moves about 16 KB in 0.35 transfers, so **40,000 need 640 MB/s, a little more than a bad spell gives.** Only work that is put off can bridge one.

The slow start lasts about three seconds at this size, in every run. The cache then holds what the load wrote last, and no leaf has a stub: a payment takes 2.5 transfers in place of 0.35.

## Options

| Thousands a second in each span | Bad spells | Good spells; their p99, ms |
|---|---|---|
| As it was: the window stays at 1.1 to 1.6 MiB | 33 to 45, mean 37 | 63 to 78; 44 to 55 |
| The log's writes in pieces of 128 KiB, side by side | 24 to 48, mean 35 | 75 to 87; 22 to 37 |
| A window of 256 KiB | 31 to 47, mean 41 | 56 to 75; 35 to 92 |
| A window of 4 MiB | 27 to 43, mean 38 | 74 to 95; 20 to 47 |

No option changes what the disk gives. But nearly every span with a p99 near 100 ms had the merger at the end of its room. A hurried collector had taken 400 MB/s and left it 30.
Then leaving pages are written alone, stubs take no edits, and sessions wait for frames.

## What we chose

- **The merger and the spills have a window of their own.** Only memory can put them off, for some seconds. Collecting can wait for as long as the disk has room.
- **A merger that is far behind goes before commits,** since the alternative costs the disk many times as much.
- **In a bad spell, other bulk work falls to 256 KiB.** That is when the log is a third of all bytes, and its flushes take over 1.5 ms and three times their best of the last minute or two.
  [An earlier trial](slow-spells.md#collecting-in-a-spell) let the collector rest by the latency alone. That took p99 from 166 to 42 ms, but would have stopped it for good on a disk that is always slow.

These three were not timed against the old rules.

## What is left

The collector is hurried, and then no longer gives way, once it is a thirty-second and up to 4 GiB behind. At 20 GB that bridges about 15 s of a bad spell, and at 2 TB over two minutes (arithmetic).
