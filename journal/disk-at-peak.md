# One disk at 40,000 payments a second

**Problem.** Once [values stayed in the log](logged-pages.md), a full backup from a busy primary took 48 s, where it had taken 14. We also wanted to know what makes commits' p99,
now that a payment [reads almost no leaves](packed-pages.md).

**Finding.** The backup is slow because each value is a transfer of its own, and not because of how those are issued. The disk carries 40,000 a second beside a backup, with a p99 of
9 to 15 ms at best. It has no slack for its own slow spells, in which the rate falls and p99 is 0.4 to 1.1 s. **No small change showed a gain, so none was kept.** The targets of 5 and 10 ms are missed.

## How it was measured

[The patch](prototypes/disk-turns.patch) applies to 2046e41. It notes every turn on the disk, by thread, and has switches that change while the shard runs. Its `bench/probe.py` drives the disk rig's shard.
Four shards ran on two quiet 32-core EPYCs, in phases of 3 or 6 s. The same settings gave a p99 of 12 ms in one phase and 430 in another, so a small gain would not show.
No failover or rejoin was run, and the books were not checked.

## Where the disk goes

*Cost* is what [the scheduler](disk-scheduler.md) charges: the bytes, and 8 KiB for each transfer. These are from phases that held the rate.

| | Transfers a second | Cost, MB/s | A turn's median, ms |
|---|--:|--:|--:|
| The log | 1,100 to 1,900, and as many syncs | 340 | 0.2, and 0.1 to 0.2 for the sync |
| The collector | 6,000 to 7,500 | 280 to 385 | 0.5 |
| Leaves that eviction writes | Up to 14,500 | Up to 250 | 1.6 |
| Checkpoints | About 600, and 100 syncs | 55 | 0.5 |
| Reads by sessions | Under 200; 7,700 once the ledger had grown for about a minute | 1 to 120 | 0.3 |
| A full backup, while it reads values | 19,000 | 410 to 440 | 1.0 |

So the collector costs as much as the log. Punching holes took 2% of the time at most.

## The backup

A value costs 20 KB: a transfer, and about 12 KB of blocks around its record. A page in a run of 32 costs 8.4. The window stayed near its floor, at 1.4 MiB. So the same share of the disk
copies two fifths as many values, and by arithmetic the rig's backup takes about 30 s. None was seen to its end at this rate: one was still running after 21 s, and another was stopped after about 90.
We do not know why that one took so long. The memory that held the other nodes and the repository may have been full, since it filled at over 0.5 GB/s.

On four cores of a crowded machine, with 300,000 accounts, at 5,000 payments a second. 0.4.0 ran once.

| Seconds | 0.4.0 | Values in the log |
|---|--:|--:|
| A full backup | 3.3 | 3.7; 3.1 |
| `compare` | 1.4 | 3.0 |
| SQL that reads 10,000 receipts, one at a time in both | 3.5 | 5.2 |

The background check and the source of a resync were not timed.

## Tried

| Option | Seen |
|---|---|
| Eviction sends 16 writes at once, not 64 | In the first trial p99 was 35 ms, between phases of 440 and 1,090. Alternated, the log's write had a p99 of 2.3, 1.9, 1.2 and 11.1 ms with it, and 1.9, 1.4, 1.3 and 7.5 without |
| Eviction waits for the window while it is not behind | One phase, at 32,600 a second. The disk was slow then |
| No holes are punched; the bin is not emptied | One phase each, with a p99 of 514 and 439 ms |
| No holes, bin or collector, and 16 writes at once | One phase, with a p99 of 8.9 ms and a median of 3.7. So even that misses 5 ms |
| The backup ignores [the archive's strain](order-on-links.md) | No faster. Strain was about 0.2 |
| Records are read into huge pages | 457 and 407 MB/s of cost, against 443. On the small ledger 3.0 and 3.4 s, against 3.4 and 3.4 |
| A window of 2 MiB, not 1, on the small ledger, where the backup has two threads | 2.5 and 2.7 s, against 2.6 and 3.5 |

## Wrong guesses

- That 500,000 reads are 4 s of this disk. They are, of an idle one. The backup gets about a third of a busy one.
- That commits wait behind eviction's long batches. The trial that seemed to show it fell between two slow spells.
- That the tail is all the primary's disk. In several phases p99 was 27 to 72 ms, though no write or sync of the log took over 7. That cause was not found.

In a slow spell every kind of turn takes two to ten times as long, while the disk moves fewer bytes. They came without a backup, and with no holes punched. We suspect the host, and did not show it.

## Left to try

All of this is arithmetic.

- **Let two pieces fit in the window.** A batch is cut once it has *passed* half of the window, so two full ones never fit. The backup had 0.9 pieces under way, on eight threads.
  Cutting just before would up to double the share of all bulk work, at the expense of commits.
- **Put collection off during a backup,** as while a node catches up. It took a fifth to a third of what the two had together.
- **Read values in the order of the log.** Kept files hold at most about 13 KiB for each live value, so reading them whole costs 13 KB a value, not 20, in a twentieth of the transfers.
  That gains a half on this disk, and far more on one that is sold by transfers. A backup would list the logged versions at its start, leave those pages out of its slices, and store them
  in pieces by position, each page with its number. Replay covers any that are replaced meanwhile. Older backups have no such pieces, and restore as before.
  But a restore must then scatter those pages or write kept files, and fetching a page by its number needs an index from page to piece, about 1 GB at 2 TB.
