# Collecting the kept log

**Problem.** Once a large value's page stays in its log record, old segments are data. They must be found, and freed as their values die, at a cost well below the second write that
this saves: 8.2 KB and 0.6 transfers. The files may be a third larger than 0.4.0's. [The prototype](value-in-log.md) held a table of all values, which at 2 TB is 9 GB, read at each start.

**Finding.** No table is needed. Where receipts are replaced at random, a payment writes 15 KB instead of 21, and reads 4 KB more. So **the bytes hardly fall,** and the transfers fall by a tenth or a little more.
The files are a fifth to a quarter larger, and level off. Where receipts are only added, a payment writes 13 KB instead of 21, and nothing is moved. [The README](../src/log/kept/README.md) has the design.

## Options

Only the bold ones were built. The costs of the others are arithmetic.

| Question | Option | Cost |
|---|---|---|
| Finding a record in a segment | An index, noted while the log is written | After a start, segments must be read back. Storing it needs room on a full disk |
| | **Search back from its end** | Reads 8.5 KiB whatever its size. A forged record inside a value must be ruled out |
| Knowing what is alive | A count for each file, lowered at each death | It must be durable together with the versions, through rewinds and resyncs. An error either leaks or deletes |
| | Test each file's index against the versions | Reads every index |
| | **A census of the versions** | 12 to 15 ns a record at 2 TB, and sizes are unknown |
| A record across two segments | Write its page in place | That needs room, just when a checkpoint must free a full disk |
| | **Each pack takes it whole** | It may be stored twice |
| What to merge | The emptiest files, wherever they are | A table of about a million runs at 2 TB |
| | **Neighbours only** | Some fuller files are copied along. A position finds its file, and names are the only table |

## Measured

`bench/values.py`, on four cores of a crowded machine: 75,000 receipts, 160 MiB each of cache and redo distance, two standbys, and a loop device with ext4 in memory.
Each receipt was replaced five times beforehand. One run each, flat out; rates there mean nothing. The figures are the primary's device's, for a payment.
*Files* are pages and kept files. Rows marked \* ended with 0.07 GB more of other tables. All also had 0.1 GB of log, and 0.2 to 0.7 GB of spare segments.

| Receipts are replaced | KB read + written | Transfers | Files, GB |
|---|--:|--:|--:|
| 0.4.0 | 17.4 + 20.8 | 3.16 | 1.15 \* |
| Just before this change | 17.2 + 20.8 | 3.13 | 1.15 \* |
| 13 KiB for each record in kept files | 24.5 + 17.2 | 2.78 | 1.30 \* |
| **13 KiB for each record, those in the log too** | 21.3 + 14.8 | 2.67 | 1.32 |
| The same, reading across gaps of 32 KiB, not 8 | 23.0 + 15.0 | 2.62 | 1.41 \* |
| 20 KiB for each record | 18.3 + 13.1 | 2.59 | 1.88 |

| Receipts are added | KB read + written | Transfers |
|---|--:|--:|
| 0.4.0 | 17.8 + 21.1 | 2.63 |
| Kept log, five runs | 16.7 to 18.4 + 12.6 to 13.6 | 2.5 to 2.6 flat out |

The final collector counts half as often as in the first table. While it saw each receipt replaced eight times, its kept files took 0.99, 0.92, 1.02, 1.00, 0.98, 1.01, 0.92 and 1.02 GB,
and a payment wrote 14.1 to 15.5 KB. For the values alone that is 13.3 KB each, where 0.4.0 took about 10. So a database of nothing else is at the limit of a third more.

### Fresh segments

Where values are only added, no segment is ever recycled. A log below 64 MB/s used to fill new ones with zeros first, which [shortens a flush](log-writing.md) from 0.56 to 0.42 ms.
For such a log that brought the second write back. At 3,000 added receipts a second:

| | KB written | p99 on the loop device, ms | Median and p99 on a crowded virtual disk, ms |
|---|--:|--:|--:|
| 0.4.0, which recycles | 21.6 | 4 | |
| With zeros | 20.4; 20.6 | 8; 9 | 3.9, 13; 4.2, 12 |
| **Without** | 15.8 | 4 | 3.9, 12; 2.6, 19 |

So a node with kept files writes zeros only below 16 MB/s, where no disk misses the bytes. Neither way reaches a recycled segment's 0.29 ms. That is a price of keeping the log, and clients of
a quiet disk may see it. The crowded disk was too noisy to show it.

### At 2 TB

`bench/micro/log_kept_at_scale.cpp` makes 60,000 empty kept files. On the crowded machine the log opened in 0.43 to 0.59 s, with the folder cached, and the process took 55 MB, of which 32 were its own list.
Sorting 280 million records into those files took 6.8 and 10.2 s with 64 buckets a file, and 3.3 and 4.2 s with 8 and a binary search, whose table is an eighth the size. The machine's load differed between the two.
Two such passes for each 32nd of the data come to about 1 µs for each replaced value. The pages' own part of a census was not timed at that size. The first one reads all versions, in the background.

## What went wrong

- The budget first counted only records in kept files. A small database has a quarter of its values still in the log, so it collected files that were half alive: 2.4 KB more written and 3.2 more read.
- The model test found that a crash in a restart of the log could leave spare segments without the one before them, which had been kept. They passed for another node's, and the log would not open. They now go first.
- The first design marked a folder as keeping records at its first large value. That is a sync under a latch, so every cache does it when it opens.
- A segment could be larger than a small disk's reserve, and its survivors would then have had no room. Segments are now at most an eighth of it.

Seven faults were put into the code to try the model test, with 40 seeds each. It found six, in 5 to 40 seeds: no sync of a pack, no second read, no care for records across segments, trusting
segments from before the start, no cut at a restart, and the older file winning. It missed the lack of a folder's sync after a pack is named, since the simulated disk keeps a folder's changes in order.

## Not done

- On a disk with no free byte, only files without any needed record are freed. Packing a file from its end, and cutting it as it goes, would need less room.

[A later entry](cheaper-collecting.md) changes the budget, the choice of files and the reads.
