# Half an hour on small disks

**Question.** Do memory and disk level off under mixed updates, backups and switchovers, within [the manual's bound](../docs/getting-started.md#memory)? `bench/soak.py` asks it.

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
But all three nodes rose.

## What rises

A third run, on a crowded machine, passed. A preloaded library sampled `mallinfo2` and the mappings at each five seconds' peak. For n1:

| MiB, in the five minutes up to | 5 | 10 | 15 | 20 | 25 | 30 |
|---|--:|--:|--:|--:|--:|--:|
| Heap in use, median | 6 | 8 | 8 | 9 | 9 | 9 |
| Heap that is resident, median | 25 | 34 | 39 | 43 | 44 | 46 |
| Mapped buffers and cache, median | 114 | 127 | 136 | 125 | 136 | 143 |
| The same at the highest sample | 280 | 241 | 246 | 290 | 247 | 265 |
| All memory, the most | 353 | 326 | 331 | 378 | 376 | 389 |

The other two nodes' medians were level from the fifteenth minute. So we found no leak, and two things that add up:

- **Free heap grows by about 20 MiB,** mostly in the first quarter of an hour. Each of 64 heaps may keep a free end of 1 MiB.
- **A peak is whatever meets a backup.** That maps about ten buffers of 10 MiB. The others vary by 50 MiB or more from peak to peak. In a shorter run one node went from 273 to 342 MiB, which is the second run's quarter, with 15 MiB of heap in use.

The second run itself was not sampled, so this explains it only by likeness. The check compares peaks, and can fail again.

| Tried | Result | Why it was not taken |
|---|---|---|
| `malloc_trim` each second, for 10 minutes | 4 to 12 MiB less resident heap | The peaks varied as much |
| Free ends of 128 KiB, for 17 minutes | 25 MiB of resident heap in place of 43 | The peaks varied as much, and it means more page faults for each large allocation |

## The bound

The manual's 1 GiB for buffers rests on this run, and on two that wrote small changes flat out, with 80 MiB of cache and `log_buffer`:

| | The archiving node's peak, MiB |
|---|--:|
| 6.5 GiB of log, with three merges of runs | 491 |
| 3.4 GiB, where each write to the repository took 1.5 s | 687 |

By the code, the archiver can hold 512 MiB, the shortest runs 320, one that is read back about 190, each of three merges about 140, and a backup 256. Hence the manual's 1.25 GiB more for a slow repository.
Its figures for fills, verification and the longest runs were not measured here.

One budget for all that work would let a setting shrink it. It was not built: a backup could then starve the archive at peak, and there was no quiet machine on which to measure that.
