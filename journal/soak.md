# Half an hour on small disks

**Question.** Do memory and disk level off under mixed updates, backups and switchovers, within [the manual's bound](../docs/memory.md)? `bench/soak.py` asks it.

Three nodes each had a disk of 512 MiB in memory, 64 MiB of cache and as much `query_memory`. Four clients replaced 480 values of 1 KiB to 1 MiB, about 70 MiB in all, and a fifth updated 1,000 short rows at a time.
A watchdog would have killed a node at 1,192 MiB, a little under the bound. The machine was crowded. The program was a forerunner of 0.6.0, with [the smaller heaps](bugs/memory-stayed-after-a-change-of-role.md).

| The most of any node, in MiB, in the five minutes up to | 5 | 10 | 15 | 20 | 25 | 30 |
|---|--:|--:|--:|--:|--:|--:|
| Memory | 356 | 401 | 414 | 407 | 376 | 400 |
| Disk | 255 | 254 | 254 | 259 | 255 | 256 |

Both levelled off, no node was killed, and no write was refused for room. There were 84,562 new values, 8,723 bulk updates, 89 switchovers, 35 backups and 12.6 GiB of log. The data was as acknowledged, and all nodes had the same pages.

**The script still said `FAILED`.** One `backup create` began within a switchover, and was refused because the shard had no primary. That refusal is right, so the script now repeats such a command, and counts it.

## A second run

It had the same program and load. **It failed the check that memory levels off,** which lets the last five minutes exceed the first half by 15%.

| The most, in MiB, in the five minutes up to | 5 | 10 | 15 | 20 | 25 | 30 |
|---|--:|--:|--:|--:|--:|--:|
| Memory of n1 | 358 | 351 | 359 | 381 | 389 | 410 |
| Of n2 | 363 | 350 | 359 | 414 | 393 | 421 |
| Of n3 | 287 | 290 | 292 | 306 | 309 | 366 |
| Any disk | 254 | 262 | 262 | 254 | 254 | 250 |

All other checks passed, and no node was killed. The highest peak is near the first run's 414, so this may be the chance overlap of backups and merges.
But all three nodes rose, and the cause was not traced. A longer run must tell.

## The bound

The manual's 1 GiB for buffers rests on this run, and on two that wrote small changes flat out, with 80 MiB of cache and `log_buffer`:

| | The archiving node's peak, MiB |
|---|--:|
| 6.5 GiB of log, with three merges of runs | 491 |
| 3.4 GiB, where each write to the repository took 1.5 s | 687 |

By the code, the archiver can hold 512 MiB, the shortest runs 320, one that is read back about 190, each of three merges about 140, and a backup 256. Hence the manual's 1.25 GiB more for a slow repository.
Its figures for fills, verification and the longest runs were not measured here.

One budget for all that work would let a setting shrink it. It was not built: a backup could then starve the archive at peak, and there was no quiet machine on which to measure that.
