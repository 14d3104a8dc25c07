# Reading large values in order, and why the disk rig ran out of memory

**Problem.** Since [values stay in the log](logged-pages.md), a backup, `compare`, the background check and a resync's source took a transfer for each replaced value.
And [the disk rig](rigs-0.5.0.md) at 40,000 payments a second ran out of memory in a long `compare`. We took these for one problem. They are two.

[The patch](prototypes/bulk-turns.patch) applies to 5b6f78dc5. It has the switches, a trace of the disk's turns, and `bench/probe.py`, which runs the rig with that trace.

## Page numbers that follow the log

All those readers go by page number. So the numbers now follow the log: new values fill the gaps in sweeps, and a 32nd of their pages stays free.
By arithmetic a sweep then puts about 64 neighbours in the log into each slice of 1,024 pages, and the collector keeps them in order. Readers ask for a whole slice at once,
and the reader of kept files already joined neighbours. No format or message changes. Values that were replaced before this change gain nothing until they are replaced again.

On four cores of a crowded machine, with 50,000 receipts that had each been replaced about five times, and some 35,000 other pages. One run each.
*Cost* is [the scheduler's](disk-scheduler.md): the bytes, and 8 KiB for each transfer. All rows read whole slices, so that part was not measured alone.

| | A full backup: transfers | Cost, MB | `compare`: transfers | Cost, MB |
|---|--:|--:|--:|--:|
| The lowest free page | 27,560 | 865 | 29,056 | 982 |
| **Sweeps, with a 32nd free** | 12,665 | 751 | 11,340 | 814 |
| With a 16th free | 12,189 | 757 | 11,258 | 812 |
| A 32nd, reading across gaps of 16 KiB, not 8 | 9,457 | 756 | 8,537 | 834 |

So the transfers fall by more than half, and the cost by only a seventh. A free page keeps its last record alive, so kept files may be 3% larger.
[Pieces by position](disk-at-peak.md) would save more transfers, but only for backups, and need a new format and an index. They were not built.

## Who holds the memory

With the sweeps alone, the rig failed twice on a quiet 32-core EPYC, whose top rate was only 39,000 to 40,000. In the second run two pieces fitted the disk's window.

| GiB, for four nodes and the repository | Before the backup | When the first run had no memory left | After the second run's backup |
|---|--:|--:|--:|
| Kept files | 29.0 | 46.3 | 35.4 |
| The nodes' log | 5.3 | 25.6 | 9.5 |
| Pages | 9.7 | 9.1 | 9.1 |
| The bin | 1.0 | 3.4 | 5.2 |
| The archive, with its runs | 12.1 | 25.5 | 32.0 |
| The backup | | 1.0, unfinished | 4.8, after 69 s |
| Worst lag, s: a standby; the archive | | 13; 24 | 3; 10 |

The archive, replay and the collectors had all fallen behind, on nodes that have no disk. So every node kept the log, and the backup [gave way to the archive](order-on-links.md), down to its least rate.

All bulk work of a process shares its file system's window, and a tmpfs had one too. Where a transfer is a copy, that lets one thread copy at a time.
The standby that archives must copy about 1 GB/s, for the archive, the collector and its pages. **A file system in memory now has no window.** Its turns were not traced, so that cause was inferred.

## The rig with both changes

**It passed every check, in its one whole run.** That was another such machine, and replay had been made cheaper meanwhile, so the gain of removing the window was not measured alone.
A second run let the collector hurry only at one and a half times its budget. It was stopped for time, after the rejoin.

| | **As kept** | The collector hurries later |
|---|--:|--:|
| Top rate | 58,966 | 59,541 |
| Rate: quiet; backup; rejoin | 40,000; 40,006; 39,966 | 40,004; 39,567; 39,895 |
| p99 in those, ms | 22; 52; 20 | 14; 163; 29 |
| Backup, s (27.2 before) | 13.5 | 16.0 |
| Rejoin, s (5.4 before) | **12.3** | 5.1 |
| `compare`, s (over 60 before) | 26.5 | |
| Worst lag, s: a standby; the archive | 0.15; 0.19 | 0.16; 0.1 |
| Least free memory, GiB | 17 | |

At that least, the archive and its runs held 36.6 GiB, kept files 28.0, the bins 14.4, pages 9.4, the backup 4.2 and the log 2.8.

Three things were left. [A later entry](collecting-after-rejoin.md) has the causes of the first two.

- **The rejoin missed its 7 s.** The node had 12.3 GiB of kept files by then, which is about its budget while it catches up. A hurried collector may have taken the disk, as the second run suggests.
- **p99 misses 5 and 10 ms.** It is 8 to 13 in most seconds, with or without a backup. In a few it is 26 to 166, though no write or sync of the primary's log took over 10. That cause was not found.
- **The collector still costs 280 to 300 MB/s,** beside the log's 350. Holding it back did not speed up the backup.

## Wrong guesses

- That the bin fills with files of sizes that nobody can reuse. Most are whole segments, left from a peak such as the log that was kept for an absent node, and they trickle back over minutes.
  Letting segments reuse files down to a quarter of their size, not half, left it at 0.6 to 0.7 GiB for two small nodes, as before, and was dropped.
  In one of six such trials the nodes were not seen to catch up within 90 s. Its logs were not kept, and it did not recur.
- That the backup was slow only because of its reads. In the second failed run it used only 127 MB/s of the disk.
