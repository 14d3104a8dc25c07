# Every byte and transfer of a payment

**Question.** At [full size](baseline-0.6.0.md#full-size), 0.6.0 keeps its disk busy all the time, and carries 21,000 of 40,000 payments a second. What does it ask of that disk?

**The largest cause is not the leaves. It is collecting kept log, with 35% of the bytes.** The leaves of the three tables take 37% of the bytes, and 86% of the transfers.

## The primary at full size

For one payment, in the last 40 s of a minute with 40,000 offered. The median of three runs; the ranges are of the KB.

| Cause | KB | Range | Transfers | KB read; written | Reads; writes |
|---|--:|--:|--:|--:|--:|
| Collecting kept log | **12.0** | 11.9 to 13.7 | 0.184 | 8.77; 3.24 | 0.179; 0.005 |
| The log | **8.2** | 8.2 | 0.009 | 0; 8.22 | 0; 0.009 |
| Leaves of `entries` | **5.4** | 5.3 to 5.6 | **0.653** | 3.73; 1.66 | 0.455; 0.198 |
| Leaves of `transfers` | **5.1** | 5.0 to 5.2 | **0.615** | 3.78; 1.28 | 0.461; 0.154 |
| Leaves of `accounts` | 2.5 | 2.4 to 2.5 | 0.296 | 1.44; 1.03 | 0.175; 0.121 |
| Patches | 0.66 | 0.66 | 0.001 | 0; 0.66 | 0; 0.001 |
| Page versions and their journal | 0.42 | 0.41 to 0.44 | 0.004 | 0; 0.42 | 0; 0.004 |
| Leaves of `receipts`, which point to the values | 0.29 | 0.29 to 0.30 | 0.019 | 0; 0.29 | 0; 0.019 |
| The file system's own blocks, at the log's syncs | 0.02 | 0.02 | 0.006 | 0; 0.02 | 0; 0.006 |
| All else: inner pages, the control file, folders | 0.1 | | 0.02 | | |
| **All, by the trace** | **34.7** | 34.5 to 36.6 | **1.81** | | |
| All, by the device's counters | 34.7 | 34.5 to 36.7 | 1.82 | 17.7; 17.0 | 1.27; 0.55 |

Sessions make all the reads of leaves. The evictor makes 94% of those three tables' writes, and the checkpointer the rest and those of `receipts`. The merger does next to nothing on a primary.
The log is synced once for 170 payments, in writes of about 900 KB. A payment also discards 0.2 to 0.6 KB.

## What follows

1. **The collector reads 2.7 bytes for each that it keeps.** It copies 3.2 KB for a payment, which is two receipts in five. It reads each pack back before it names it, which by its code is 3.2 of the 8.8 KB.
   The other 5.5 KB fetch the survivors, in reads of about 30 KB that take garbage along.
   By arithmetic, rounding alone would explain that: the reader takes the 8.5 KiB before a record's end, in whole blocks of 4 KiB, which is about 12.5 KiB for a record of 7.2.
2. **Its cost comes late.** In the 15 s before this phase a payment moved 21 to 25 KB, while the data grew from 20 GB to 35. So a short run flatters a node, and room can be traded for bytes.
3. **Making room for a new key takes 1.27 transfers and 10.5 KB.** These are the leaves of `entries` and `transfers`, which a payment only inserts into.
4. **Nearly every write of a leaf carries one page,** at 8.4 KB a transfer. Nothing is written in order.
5. **The files beside the pages do not matter yet.** Patches, versions and control come to 3% of the bytes.

Removing item 3 altogether would leave 0.55 transfers, but 24 KB. So 18 KB cannot be reached unless collecting costs half as much too.

## A standby at full size

With the primary in memory and the standby on the disk, at 31,000 to 40,000 a second. Each cell has KB and transfers for a payment. The merger works on one table for a long time, so the runs differ.

| Cause | First run | Second | Third |
|---|--:|--:|--:|
| The log | **8.23**; 0.010 | **8.23**; 0.008 | **8.22**; 0.008 |
| Collecting kept log: reads | **4.75**; 0.106 | **5.79**; 0.151 | **4.86**; 0.142 |
| Its writes | 1.75; 0.002 | 2.12; 0.002 | 1.77; 0.002 |
| Leaves of `entries` | 1.11; 0.016 | 2.11; 0.023 | 2.09; 0.023 |
| Leaves of `transfers` | 1.36; 0.006 | 2.02; 0.008 | 1.94; 0.008 |
| Leaves of `accounts` | 2.31; 0.011 | 0.16; 0.002 | Under 0.1 |
| Patches | 0.59; 0.001 | 0.57; 0.001 | 0.58; 0.001 |
| Page versions and their journal | 0.36; 0.003 | 0.35; 0.003 | 0.34; 0.003 |
| Leaves of `receipts` | 0.11; 0.011 | 0.12; 0.012 | 0.11; 0.011 |
| **All, by the trace** | **20.8; 0.19** | **21.6; 0.23** | **20.1; 0.22** |

The merger keeps the same three tables for 4.3 KB and 0.03 transfers, where the primary needs 12.9 and 1.56. Its transfers are of 110 to 250 KB.
The collector is cheaper here because it was behind: the node ended with 48 to 57 GB, against the primary's 41. Even so it makes 60% of the standby's transfers.

## The primary with aged rows

Without receipts, so with no kept log. KB and transfers for a payment, in the second of [three runs](baseline-0.6.0.md#rows). Writes are the evictor's.

| Cause | A sixteenth cached | A thirty-second |
|---|--:|--:|
| Reads of `entries` | 11.7; 1.43 | 12.4; 1.52 |
| Reads of `accounts` | 11.3; 1.38 | 12.3; 1.50 |
| Reads of `transfers` | 8.0; 0.97 | 7.9; 0.97 |
| Writes of `transfers` | 4.1; 0.47 | 7.4; 0.88 |
| Writes of `entries` | 4.0; 0.46 | 6.4; 0.76 |
| Writes of `accounts` | 2.5; 0.29 | 4.4; 0.52 |
| The log | 1.05; 0.02 | 1.18; 0.05 |
| Patches and page versions | 0.73; 0.004 | 0.65; 0.004 |
| All else | 0.7; 0.08 | 0.5; 0.06 |
| **All, by the trace** | **44.1; 5.11** | **53.1; 6.26** |

The two tables that are only inserted into take two thirds of the transfers. Sessions wait for reads for about four fifths of their time.

## Method

```sh
bench/rig.py full-size --account
```

`perf` records, for the one device, each direct transfer's file and offset, each writeback and sync, and each request that reaches the block layer. A request belongs to what its thread last asked for.
Files are renamed and used again, so the folder is listed ten times a second. A page's table is read from its header afterwards, for 10,000 pages of each cause.

| Tried | Result |
|---|---|
| The node's metrics | They count pages, log and what the collector writes. That gives 27.9 of the 34.7 KB, and no table |
| Tracing only the node's threads | `perf` needs a descriptor for each event, thread and core, and ran out of them. It would also miss the file system's journal |
| Only the files' tracepoints | They do not tell a plain write from a read |
