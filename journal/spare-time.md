# Fewer writes, and the disk's spare time

**Problem.** At [full size](full-size-0.7.0.md) a payment moved 19.2 KB, and no run held 40,000 a second. The rate swung sixfold.

**Finding.** On the disk that we measure on, **a bad spell is a limit on writes of about 350 MB/s,** and reads hardly matter. The log alone is 333 MB/s at peak.
So no node holds a p99 of 25 ms through such a spell. It can only write less, and catch up sooner.

## The account

`bench/rig.py full-size --account`, one run each on a crowded machine. KB for a payment.

| Cause | Before: read; written | After |
|---|--:|--:|
| The log | 0; 8.33 | The same |
| Collecting | 3.27; 2.01 | 1.12 bytes read for each that is written, not 1.63. Its amount follows the room |
| Merges of `entries` and `transfers` | 1.20; 1.21 | See [the mark](#the-mark-of-the-edits) |
| Single leaves | 0.42; 0.88 | The same |
| Patches | 0; 0.63 | The same |
| Page versions | 0; 0.31 | 0; 0.07 |

Of the 43.8 GB of room, kept files took 30.2, pages 7.4, **the bin 3.6,** patches 1.7 and the log 0.9. The bin held what a bad spell had taken and a hurried collector had then freed.

## The disk

From the device's counters, in spans of 4 s, on a quiet 32-core EPYC with a `disk_carries` of 0.58.

| | Good spells | Bad spells |
|---|--:|--:|
| Their length, s | 8 to 12 | 8 to 24 |
| Written, MB/s | 580 to 890 | 320 to 380 |
| Read meanwhile | 13 to 280 | 4 to 117, with no effect on the writes |

It wrote about 490 MB/s on the whole, which at peak is 12.2 KB for a payment. Before, a payment wrote 13.4.

## What changed

| Change | Gain by itself | How known |
|---|---|---|
| Records are read in sectors, where the file system allows that | 1 KB of reads. Cold reads of values and backups gain too | The account. [`fio` showed](cheaper-collecting.md#what-failed-or-was-not-built) that this disk is no faster for it, but one that is sold by bytes is |
| The journal of versions is four times as long | 0.24 KB of writes | The account |
| The collector may take 18 KiB for a record, and uses the room that it has taken | Up to half of the copying, for up to a fifth more room | The model |
| A round of collection ends when its census is stale | A round of 6 s copied about 6% of records that had died | Arithmetic |
| New pages of values get no place | Loading took 33 GB and then freed 13, at up to 1.5 GB/s of discards. Now it takes 20 | The folder's size, every 3 s |
| Two batches fit into a window | Each had been just over half of it | [An earlier trace](disk-at-peak.md#left-to-try) |

### Spare time

A window cannot give the log a saturated disk. Each flush waits behind the window twice, so with 1.25 MiB and 114 MB/s to spare, a flush comes every 22 ms.
Now the collector, a primary's merger and the chunks of a spill wait for the log to recover, as long as their room lasts. Its gain in p99 was not measured by itself.
At its limit the collector copies a batch for each few MB of log. It used to hurry all the way back to its budget.

That replaces the window of 256 KiB for bad spells, which also throttled backups. The collector now gives way to those too.

### The mark of the edits

A quarter of the full size at 10,000 a second, side by side, with [a trial build](prototypes/spare-time.patch). Only the counts mean anything.

| A merged page counts as | The mark, MiB | Pages read; written, for a payment |
|---|--:|--:|
| One read | 134 to 176 | 0.189; 0.286 |
| Three | 152 to 188 | 0.147; 0.228 |

We took two, since it is a read and a write. The mark also swung with a period of 40 s, and the merges between none and twice their mean.
Chains begin where merges end, so few merges made memory look worthless, and the mark fell. It now moves by quarter steps unless the prices differ threefold.

## One run at full size

On that quiet machine, before the changes to the mark and to the windows. It passed every check.

| | Payments a second | KB; transfers | p99, s | Room, GB |
|---|--:|--:|--:|--:|
| Before, in three runs on another such machine | 28,400 to 37,100 | 19.2; 0.43 | 11 | 44.8 |
| After | 37,100 | 15.8; 0.35 | 5.3 | 48.5 |

In good spells p99 was 8 to 13 ms. **Bytes, room and steadiness exclude each other.** A spell of 15 s takes 5 GB, and in 0.6.0's room a payment costs 17 KB even without one.
We let the node borrow free room before it makes payers wait. A disk that is short of room lends none.

## Other loads

Single runs on a crowded machine, so only the counts mean much. KB are the nodes' own count, without patches and versions.

| The primary's KB for a payment, on aged rows | 0.6.0 | Before | After |
|---|--:|--:|--:|
| 2 million accounts, a sixteenth cached | 44.0 | 27.5 | **24.9** |
| 5 million, a thirty-second | 52.7 | | **42.4** |
| 2 million, a thirty-second | 54.6 | 57.9 | 58.4 |
| 2 million, a sixty-fourth | 65.2 | 65.1 | 65.1 |

The third row's cache is under 64 MiB, where edits get only a quarter of it. It is still 7% worse than 0.6.0. Transfers were not counted.

- **Peak at a quarter of the size,** with no burst before it, took 17.0 KB, and a quarter of 44 GB.
- **A backup from a standby** with 2.5 million accounts made 262 MB/s beside 20,100 payments a second, and before 195 beside 22,500. It was not run at full size, nor at peak.
- **Cold reads,** in turn with 0.6.0, three times each. A balance and a statement read 7.0 to 7.3 KB in both, and a receipt 7.4 to 8.3 in place of 12.2 to 13.1. Their rates overlapped.
- **Loads,** side by side with 0.6.0, took 15.5, 28.8 and 56.4 s against 14.5, 27.0 and 59.7.

## Not built

| Option | Why not |
|---|---|
| Writing the log around the survivors | It alone meets all three: 13 KB and 0.6 transfers in 0.6.0's room, by arithmetic. But a file then holds many generations, each with a stored map, and every flush overwrites blocks beside the only copy of a value |
| The same for two generations only | It spares half of the copying, as 3 KiB more of room do |
| Longer chains for busy leaves | They spare 0.07 single writes, and their memory costs 0.05 merges |
| Free space in leaves that are loaded in order | The slow start is 330,000 full leaves that all split at their first insertion, which moves about 12 GB. Free space only spreads that, and tables that only grow at their end would pay for it |

## Wrong guesses

- That reads and writes cost this disk alike. The scheduler still charges them so.
- That a model of the disk in the process could compare latencies. The machine was too crowded for any time to count.
- That a wait which ends with the room needs no other end. Others can fill the disk, which stops the log by which the collector measures its room. And a merger that waits retires no frames.
