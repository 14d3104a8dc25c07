# Performance of 0.2.1

Five nodes on one machine, beside PostgreSQL 18.6. [Scale](scale-0.2.1.md) covers separate machines and larger data,
and [the last section](#single-statements) single statements. [Targets](#targets) says which goals are met and which are missed.

## Method

The [drill](../bench/README.md) loads 4 million accounts (1 GB) into a primary and four standbys, with 8 GiB of cache
each, synchronous commits and the archive on. `pgbench` finds the top rate, then holds a fixed one through a full
backup, the loss of a diverged primary, and that node's return 10 s later. The top and quiet phases last 10 s. Latency
counts from when a transaction was due. Every drill here ended with the books right on all nodes and on a restored one,
and no acknowledged payment lost. Tideline had 256 clients. PostgreSQL had 32, or 128 for `uniform`.

The machines were otherwise idle virtual ones with 32 AMD EPYC cores, 125 GiB, Linux 6.18 and one ext4 disk, shared by all
nodes and the clients. They differ by up to a factor of two, and their disks by more. The engine is that of `e231229`;
a figure marked † is from an earlier one.

```sh
make bench ARGS="--peak-dir /dev/shm/data --repo-dir /var/tmp/repo"    # everything, in 36 minutes
make bench ARGS="--only peak --repo-dir /dev/shm/repo"                 # peak on the disk
```

## Beside PostgreSQL

One run of `make bench`. Each cell is **Tideline** / PostgreSQL, and the fixed rate is 70% of PostgreSQL's top rate.

| | `ledger` | `uniform` |
|---|--:|--:|
| Top rate, a second | **128,774** / 9,503 | **128,788** / 26,839 |
| Fixed rate | 6,652 | 18,787 |
| p99, ms | **2.2** / 93 | **2.6** / 98 |
| p99 in a backup, ms | **3.7** / 284 | **2.5** / 833 |
| p99 in the rejoin, ms | **4.6** / 784 | **4.0** / 939 |
| Backup, s | **0.5** / 2.5 | **0.6** / 3.0 |
| Write outage, s | **0.16** / 0.43 | **0.14** / 1.14 |
| Rejoin, s | **0.6** / 14.3 | **0.9** / 32.4 |
| Restore through replay, s | **0.8** / 8.2 | **0.9** / 17.6 |

PostgreSQL's outage leaves out detection, and Tideline's includes it. Its longer rejoin leaves its restore more to replay.

The next runs used the stand-alone drill from which `bench/drill.py` is derived, on a machine with a slow disk and a busy
host. Each cell is **Tideline** / `cb67008` / PostgreSQL, from one run each.

| | `ledger` | `uniform` | `receipts` |
|---|--:|--:|--:|
| Top rate, a second | **76,904** / 89,972 / 7,554 | **90,383** / 64,813 / 13,272 | **11,682** / 10,428 / 5,197 |
| Fixed rate | 7,000 | 20,000 | 4,000 |
| p50, ms | **1.1** / 1.1 / 338 | **1.2** / 1.5 / 2,920 | **6.6** / 1.8 / 6.6 |
| p99, ms | **3.4** / 2.7 / 1,111 | **3.7** / 11 / 3,297 | **97** / 60 / 533 |
| p99 in a backup, ms | **4.8** / 5.4 / 2,139 | **6.3** / 6.8 / 5,075 | **40** / 599 / 7,843 |
| p99 in the rejoin, ms | **4.6** / 17 / 1,510 | **7.1** / 14 / 8,564 | **19** / 39 / 22,281 |
| Backup, s | **0.6** / 0.5 / 3.4 | **0.7** / 0.5 / 3.8 | **7.7** / 4.0 / 12.1 |
| Write outage, s | **0.14** / 0.19 / 0.67 | **0.13** / 0.19 / 0.79 | **0.25** / 0.63 / 1.58 |
| Rejoin, s | **0.6** / 1.5 / 20.5 | **0.9** / 1.4 / 36.6 | **1.2** / 2.1 / 58.3 |
| Restore through replay, s | **0.7** / 1.9 / 9.6 | **1.0** / 2.0 / 16.2 | **1.4** / 3.1 / 23.2 |

Here the fixed rate was about PostgreSQL's top rate on `ledger`, and beyond it on `uniform`, so its latencies are those of
an overloaded system. On a faster machine it has reached 14,900 and 39,800. The disk limited `receipts`.

## Beside the baseline

Seven alternated pairs of `ledger` at 40,000 a second, on two machines, as median and range. The host was short of processors
in the worst runs of both: the baseline's first did not hold the rate. The top rate was lower in five pairs of the seven.

| | Baseline | Tideline |
|---|--:|--:|
| Top rate, thousands a second | 82 (26 to 102) | 78 (53 to 104) |
| p99, ms | 5.7 (4.2 to 3,731) | 5.0 (3.7 to 19) |
| p99 in a backup, ms | 12 (7.0 to 4,310) | 7.2 (4.4 to 20) |
| Write outage, s | 0.23 (0.18 to 0.35) | 0.15 (0.12 to 0.19) |
| Rejoin, s | 1.7 (1.6 to 1.8) | 0.9 (0.8 to 1.1) |
| Rate meanwhile, thousands a second | 40 (37 to 40) | 40 |
| p99 meanwhile, ms | 118 (93 to 294) | 22 (12 to 78) |
| Restore, s | 2.2 (2.0 to 2.4) | 0.9 (0.8 to 1.2) |
| Most memory of a node, GiB | 1.34 | 1.86 |

## At peak

Peak is `receipts` at 40,000 a second, or 300 MB/s of log, which PostgreSQL does not reach. The first column has two runs with the
nodes on one disk. The others are the [parts](../bench/README.md) of `make bench`, with the nodes on a memory file system and the
repository on the disk.

| | `peak` on the disk | `peak` | `diverged` | `away_60` | `away_300` | `large` |
|---|--:|--:|--:|--:|--:|--:|
| Top rate, thousands a second | **33; 30** | 73 | 73 | 74 | 79 | 58 |
| Fixed rate | 40 | 40 | 40 | 24 | 6 | 40 |
| Rate when quiet | **39; 37** | 40 | 40 | 24 | 6 | 40 |
| p99, ms | **519; 782** | 1.2 | 1.6 | 0.9 | 0.8 | 1.3 |
| p99 in the backup, ms | **451; 808** | 1.6 | 2.4 | 1.0 | 0.8 | 2.3 |
| Backup, s | 0.8; 0.8 | 1.6 | 1.6 | 1.3 | 1.3 | 9.4 |
| Write outage, s | 0.21; 0.17 | 0.14 | 0.12 | 0.11 | 0.13 | 0.11 |
| Rejoin, s | 4.4; 3.7 | 1.1 | **10.3** | 1.9 | 1.1 | **8.7** |
| Pages copied in it, GB | 1.9 | 2.0 | 4.2 | 2.0 | 2.0 | 0 |
| Rate meanwhile | **25; 31** | 40 | 40 | 24 | 6 | 40 |
| p99 meanwhile, ms | **1,550; 862** | 3.5 | **212** | 1.5 | 0.9 | 5.5 |
| Worst lag of a standby, s | 0.22 | 0.14 | 0.75 | 0.14 | 0.14 | 0.14 |
| Worst lag of the archive, s | 0.12 | 0.08 | 0.07 | 0.09 | 0.2 | 0.04 |
| Restore through replay, s | 2.7; 2.3 | 3.0 | 4.3 | 4.7 | 5.8 | 40.2 |
| Most memory of a node, GiB | 2.6 | 2.6 | 1.6 | 2.7 | 2.6 | 2.8 |

Bold figures miss a target. `diverged` has 1 GiB of cache, and `large` has 20 GB a node and 2 GiB of cache.

![Rate and p99 latency through the drill at peak, on a disk](drill-0.2.1.svg)

The plot is the first run on the disk. Its gap is the time that the drill freezes the standbys, the failover, and `pgbench`
connecting again.

### The disk

At peak the five nodes write 2.4 GB/s together. This disk gave 2.0 to 2.3 GB/s, at 1 ms a write, while 60% of the cores were
idle. It gives 1.1 GB/s or less once some 25 GB of blocks are in use, which the log that is kept for an absent node can bring about;
one such rejoin took 6.1 s at 10,000 a second. A faster disk held peak up to the rejoin†. Give each node a disk of its own: it
writes about 500 MB/s at peak.

On a memory file system every sync is still made, but costs nothing, so those columns show what the software can carry. There a
rejoin depends on how fast the host supplies fresh memory. In a slow one, over 60% of the returning node's processor time went
to the kernel clearing new pages, half of it in the one thread that makes log files.

## Losing a primary

`bench/failover.py` and `bench/switchover.py` at peak on a memory file system, with 1 million accounts, 4 GiB of cache and
five rounds on each fresh shard. A lost primary was started 10 s later. The shard kept at least 39,600 a second in every rejoin.

| Seconds | Rounds | Median | Worst |
|---|--:|--:|--:|
| Write outage after a crash | 10 | 0.079 | 0.107 |
| Write outage after a silent loss | 10 | 0.989 | 1.009 |
| Rejoin, on a machine whose host takes its free memory back | 20 | **10.1** | **21.5** |
| Rejoin, on one that keeps its memory | 20 | 0.92 | **11.0**; the next was 1.3 |
| Pause in a switchover, with no commit left in doubt | 5 | 0.027 | 0.034 |

[Freeing old log slowly](../docs/operations.md#disk-space) makes the first kind of machine three to five times slower at this;
[the journal](stalls.md#the-cost) weighs that against the stalls that it ends.

## Backup and restore

`bench/backup.py`: one idle node with 2,288 MB of pages, stored as 548 MB, beside `pg_basebackup` with zstd on the same rows.
These are medians; the worst runs took up to 15% longer. S3 is MinIO on the same machine.

| MB/s | `pg_basebackup`, folder | Folder | Folder, encrypted | S3 | S3, encrypted |
|---|--:|--:|--:|--:|--:|
| Backup | 1,603 | 3,935 | 3,842 | 2,909 | 2,637 |
| Restore | 576 | 1,981 | 1,856 | 1,961 | 2,060 |

With eight cores, a backup was 1.2 to 1.8 times as fast as `pg_basebackup`†; both spend their time in zstd. After 0.2% of the
rows changed, an incremental backup read 0.25% as much and stored 0.21%.

## Targets

| Target | Result | Figure, and the bottleneck of a miss |
|---|---|---|
| Hold peak through the drill | Met in memory. **Missed on a shared disk, and between machines** | [The disk](#the-disk), which [patches](patches.md) have already spared a quarter of its writes; and [the network](scale-0.2.1.md#separate-machines), which carried 11,700 a second |
| Twice peak | **Missed** | 0.8 times on the disk, and 1.8 to 2.0 in memory. There the cores are 76% busy: 30% sessions, 13% replay, 11% `pgbench`, and no function over 3.5% |
| At peak, standbys under 1 s behind and the archive under 5 s | Met on one machine | 0.75 and 0.12 s at worst. Between machines, flat out, the archive was once 6.3 s behind |
| Rejoin 10, then 30 times faster than PostgreSQL | Met; 30 in four runs of five | 24, 36, 34, 41 and 49 times |
| Rejoin at peak in 5 s, worst of 20, with 90% of the rate kept | **Missed** | In memory the rate was kept, and [the time](#losing-a-primary) met in 25 of 40 rounds; fresh memory holds up the rest. On the disk the rate was not kept |
| The same with 1 GB of diverged pages, and with 20 GB | **Missed** | 10.3 and 8.7 s, at the full rate, on the machine with slow memory. [The journal](rejoin.md#with-data-ten-times-the-cache-at-peak) has a profile |
| Rejoin after 60 and 300 s down, in a tenth of that time | Met | 1.9 and 1.1 s |
| Replay on a cold cache at 3 times peak, 900 MB/s | Met† | [0.9 to 2.7 GB/s](scale-0.2.1.md#size) in a restore from a disk. The rejoin of `large` fell short of it |
| Write outage of 0.5 s after a crash, 2 s after a silent loss | Met | See above, and [between machines](scale-0.2.1.md#losing-a-node) |
| p99 of 10 ms at 40,000 a second | Met in memory, and in 13 of 15 runs of `ledger`. **Missed at peak on the disk** | The disk is saturated there. `ledger` had 16 and 19 ms, the second on a busy host. [The journal](stalls.md) has the trace |
| p99 in a backup at most 1.2 times the quiet one | **Missed on one machine** | 0.9 to 1.8 times in `make bench`, and up to 5.4 on `ledger` at 40,000. The backup shares the primary's cores and disk; [the journal](backup-pace.md) has what was tried. From [a standby's own machine](scale-0.2.1.md#size) it was met |
| Backup of 20 GB under peak load at 1 GB/s | Met on one machine | 2.1 GB/s, from memory to the disk. On slow machines with 8 cores, 0.5 GB/s |
| Restore 3, then 10 times faster than PostgreSQL | Met | 10 to 20 times |
| Top rate 4 times PostgreSQL's on `ledger`, 2.5 times on `uniform` | Met | 10 to 14 times, and 4.8 to 6.8 |
| Memory within `cache_size` plus 1 GiB | Met | 2.8 GiB with a full cache of 2 GiB |

## Single statements

`bench/sql.py`, which `make bench` runs, times each feature on both systems. Each has one synchronous
standby and 2 GiB of cache; PostgreSQL has 64 MB of `work_mem`, 512 MB of `maintenance_work_mem` and its
default parallel workers. The table has 50,000 or 2,000,000 postings of about 80 bytes, with a primary
key and one index.

These are milliseconds against PostgreSQL 18, the median of three runs on an idle virtual machine with 32 AMD EPYC
cores that also ran the clients. Short statements show the mean latency of eight clients. Runs differed by up to 80%.
The figures of this section date from 0.2.1 or earlier.

| | Tideline, small | PostgreSQL, small | Speed-up | Tideline, large | PostgreSQL, large | Speed-up |
|---|--:|--:|--:|--:|--:|--:|
| COPY in | 46 | 67 | 1.5 | 799 | 2,451 | 3.1 |
| COPY out | 14.6 | 21.7 | 1.5 | 405 | 814 | 2.0 |
| Index build | 12.3 | 22.8 | 1.9 | 455 | 686 | 1.5 |
| Sum of a table | 2.6 | 4.7 | 1.8 | 37 | 67 | 1.8 |
| Audit: join and group | 7.0 | 13.3 | 1.9 | 203 | 1,357 | 6.7 |
| Bulk update of half | 9.9 | 166 | 16.9 | 370 | 7,462 | 20.1 |
| Bulk delete of half | 13.3 | 17.7 | 1.3 | 449 | 566 | 1.3 |
| Insert of 100 rows | 0.88 | 1.46 | 1.7 | 0.75 | 1.55 | 2.1 |
| Upsert of 10 rows, with duplicates | 0.65 | 1.08 | 1.6 | 0.62 | 1.07 | 1.7 |
| Connecting, with SCRAM | 19.1 | 19.3 | 1.0 | 19.0 | 19.6 | 1.0 |
| Point read, on a standby | 0.029 | 0.086 | 3.0 | 0.030 | 0.085 | 2.9 |
| Account statement by index, on a standby | 0.063 | 0.109 | 1.7 | 0.076 | 0.122 | 1.6 |
| Point read, on the primary | 0.063 | 0.083 | 1.3 | 0.068 | 0.087 | 1.3 |
| The same, unprepared | 0.066 | 0.097 | 1.5 | 0.071 | 0.112 | 1.6 |
| Account statement by index, on the primary | 0.075 | 0.100 | 1.3 | 0.080 | 0.125 | 1.6 |

- The bulk delete includes its index entries, which PostgreSQL leaves to a later `VACUUM`. Two more threads scan ahead of it.
  Its lead is small: beside other work it ran at 0.7 to 1.3 times PostgreSQL's speed.
- Connecting is a tie, within the difference between runs. In some runs, so are the large sum and the large delete.
- Short reads gain from polling: while a client or a standby answers within 100 microseconds, a session waits for it
  without sleeping, and so keeps a processor busy. Across a slower network it sleeps, and a read on the primary takes one
  round trip to a standby longer than PostgreSQL's.
- **On a busy machine, short reads on the primary are slower than PostgreSQL's.** With no idle processor to wake, PostgreSQL
  answers sooner, while Tideline still waits for its standby. Reads on a standby stay about level with PostgreSQL's.

These are milliseconds for the small point read, with the eight clients and both nodes on 12 cores that they shared with busy loops:

| | No loops | 4 loops | 12 loops |
|---|--:|--:|--:|
| Tideline, on the primary | 0.053 | 0.048 | 0.165 |
| Tideline, on a standby | 0.030 | 0.021 | 0.033 |
| PostgreSQL | 0.085 | 0.023 | 0.029 |

### Larger than the cache

`bench/sql_size.py` runs these over 2.2 million rows that take ten times a cache of 64 MiB. This is one run, on an
idle virtual machine with eight cores. The primary's memory never passed 503 MiB.

| Statement | Seconds |
|---|--:|
| One transaction that inserts them | 2.1 |
| COPY in; COPY out | 2.6; 2.3 |
| Index build, on 256-byte keys | 4.7 |
| Sort, streamed to the client | 2.2 |
| Join of two such tables | 9.8 |
| Grouping into a group for each row | 2.2 |
| Update of every row | 1.7 |
| Delete of every row, with that index | 5.3 |

The same run checks an audit on a standby under load, and 2,000 writing connections. It also passes 400 MB
through a queue table in a few seconds, which left 64 MiB of pages.
