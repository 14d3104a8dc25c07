# The disk's slow spells, and why the disk rig failed

**Problem.** [The disk rig at 40,000 payments a second](rigs-0.5.0.md) ran out of memory in two runs of three, after missing the rate in its quiet phase. In the third, all clients reconnected before the planned fault.

**Finding.** The machine's disk has spells in which it takes less than the primary writes. Such a spell can lower the rate, move the primary's role, and make a rejoin three or four times as long.
And bins held a tenth of the memory for nothing. The failed runs left no logs, and only the change of primary came again. So **these causes fit those runs, but are not proved for them.**

Figures are from four quiet 32-core EPYCs. [The patch](prototypes/slow-spells.patch) applies to d4259804e, and has the trace, the switches and `bench/probe.py`.

## The disk alone

`dd` wrote files of 1 GiB in a row, with direct and synced writes of 2 MiB, on an idle machine.

| From second | 4 | 10 | 21 | 26 | 38 | 56 | 75 | 86 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Blocks | New | Used | Used | Used | New | New, then used | Used | New |
| MB/s, about | 1,700 | 770 | 2,050 | 670 | 450 | 1,600 | 720 | 460 |

At peak the primary writes 530 MB/s and reads 150. By [the scheduler's cost](disk-scheduler.md) that is 345 for the log, 285 for the collector, 177 for eviction and 55 for checkpoints.

## Six runs

Each was ended early, after the rejoin or `compare`, so the books were not checked. The last two had only 22 cores. All held at least 39,750 in each phase, and the archive lagged by 0.2 s at most.

| | Before | Bins in memory are freed | | | | |
|---|--:|--:|--:|--:|--:|--:|
| p99, ms: quiet; backup | 8; 12 | 24; 12 | 11; 15 | 8; 12 | 9; 9 | 8; 12 |
| Rejoin, s | **19.2** | 4.0 | 4.4 | 5.2 | **13.8** | 4.7 |
| Its log's writes, MB/s | 523 | 1,244 | 983 | 1,102 | 579 | 772 |
| Four bins after the rejoin, GiB | 13.3 | 4.9 | 4.3 | 2.3 | 1.9 | 2.4 |
| After `compare` | 11.3 | 2.3 | 2.4 | | | |
| Least free memory by then, GiB | 12 | 30 | 29 | | | |

- **Memory.** A bin [trickles back over ten minutes](stalls.md), to spare a disk. On a tmpfs it now keeps only two seconds of log. That gains 9 GiB; the rest of the difference is the first run's longer archive.
  The archive takes 0.33 GiB a second and nothing expires, so the rig now has about 85 s of slack for slow phases.
- **The slow rejoins** ran at the disk's speed: the log's writer was busy for nine tenths of the time. With 3.9 GB missed and 340 MB/s arriving, the floor at 523 MB/s is 21 s. **The target of 7 s is missed in such a spell.**
- **The change of primary.** With `dd` beside the load, flushes took 35 ms, and n1 [gave way](limping.md) to a node in memory, as it should. The drill would then send its doomed job to a standby,
  so the lost node would need no rewind, as was seen. As a standby, n1 reported that it limped in four of these six runs. The rig now reports every change of primary, with its reason.

## Collecting in a spell

The collector hurried once the files were a sixteenth over their budget, which here is under two seconds of log. So it took twice the window just when the disk was slow.
A queue in the process modelled a disk of 700 MB of cost a second, for 7 s. **One spell each,** in this order, on one shard:

| The collector | Rate | p99, ms | Kept files at its end; 8 s later, GiB |
|---|--:|--:|--:|
| Hurries at a sixteenth | 33,040 | 1,204 | 7.0; 6.6 |
| **Does not hurry** | 39,057 | 166 | 7.4; 6.6 |
| Also rests while commits and misses take over 1.5 ms | 39,785 | 42 | 8.4; 6.5 |

The first row looks like the failed runs' quiet phases. Now the files may pass their budget by another half, up to 4 GiB, before it hurries. A short disk takes that allowance away.
The cost is that much more space under a lasting overload. Resting was not kept: no one latency suits all disks, and it needs new blocks, which this disk writes more slowly still.

Three more spells were void. A slip in the switches left the collector resting for good, and its files grew to 21 GiB. Those gave 36,500, 31,100 and 29,600 a second,
probably because the ledger had outgrown the cache by then. So such a disk cannot carry peak for long, whatever the collector does.

## One whole run, on a busy host

It had both changes, and the mended making of runs. The host withheld 7.7% of the processor time. **It passed every check, but missed the rate in the backup.**

| Top rate | Rate: quiet; backup; rejoin | p99 in those, ms | Backup; rejoin; `compare`, s | Least free memory, GiB |
|--:|--:|--:|--:|--:|
| 42,704 | 40,240; **37,061**; 40,021 | 59; 1,899; 25 | 28.5; 4.5; 84.6 | 4 |

Two seconds before the planned fault, n1 gave way by itself, since its flushes took 14 ms. So it rejoined by replay. The long `compare` used nearly all the slack; it was not traced.

## Ten minutes

`bench/soak.py disk --rate 3000 --backup-s 30`, with 100,000 accounts, 128 MiB of cache and 512 MiB of redo distance, on four cores of a crowded machine. It passed every check. **It was not run at peak.**

| Round; sizes are the most GiB, for all nodes | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| Rate | 3,000 | 3,000 | 3,000 | 3,000 | 3,000 |
| p99 before the loss, ms | 7 | 9 | 88 | 11 | 289 |
| Rejoin, s | 1.1 | 1.4 | 1.4 | 1.6 | 1.6 |
| Memory | 2.2 | 2.4 | 2.7 | 2.8 | 2.8 |
| Log; archive | 1.4; 0.7 | 1.3; 0.7 | 1.4; 0.7 | 1.4; 0.8 | 1.4; 0.8 |
| Kept files; bins | 1.8; 0.8 | 2.0; 0.6 | 1.9; 0.9 | 1.9; 1.1 | 1.9; 1.1 |

## Wrong guesses

- That the top rate leaves a debt of collection or checkpoints. Three seconds after it, kept files were at their budget, and the redo pointer at its usual 0.5 GB.
- That the disk slows once some 14 GiB are on it. It also did so while 8 GiB were overwritten.
- That too few cores would bring the failure back. 22 were enough.
- That small files pile up in the bin. A single node's log folder grew by about 3.5 MB/s at 20,000 payments a second, over 70 s, which the trickle would level at about 3 GB.

## Not done

A standby that falls behind without a restart still has the usual budget; none lagged by over 0.2 s here. All syncs of checkpoints together, with those of the versions' summaries, took at most 12% of a primary's time, flat out.
