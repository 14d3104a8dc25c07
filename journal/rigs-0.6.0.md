# The rigs on 0.6.0

**Question.** With 0.5.0, runs at 40,000 payments a second ran out of memory, changed their primary, or rejoined slowly. Do they still?

**The first five runs passed every check, with no unplanned change of primary. None held 40,000 a second in every phase, and one rejoin took 87 s.
In [three later runs on disk](#three-later-runs-on-disk) the primary handed its role over each time, and one of them failed.** There were no other runs.

| In their order | Memory | Disk | Memory | Disk | Memory |
|---|--:|--:|--:|--:|--:|
| Top rate | 42,547 | 45,522 | 51,893 | 31,739 | 50,001 |
| Rate, quiet | 36,878 | 31,837 | 40,007 | 33,040 | 35,779 |
| In the backup | 29,562 | 31,026 | 38,839 | 31,756 | 34,538 |
| In the rejoin | 31,982 | 42,750 | 24,486 | 38,029 | 35,157 |
| Rejoin by rewind, s | 7.9 | 12.8 | 8.6 | **87.1** | 9.2 |
| Backup, s | 11 | 38 | 53 | 35 | 11 |
| The primary's µs for a payment | 237 | 205 | 196 | 268 | 198 |
| A node's peak memory, MiB | 2,117 | 2,083 | 2,360 | 2,319 | 2,241 |
| Least free memory, GiB | 53 | 16 | 53 | 3 | 47 |
| Processor time that the host withheld, % | 3.2 | 1.5 | 4.1 | 3.7 | 2.3 |

**What takes the memory** is the rig's files, not the nodes. In the fourth run those were 46 GiB of archive, 30 of kept log, 14 of log and 12 of pages.

**The slow rejoin** copied no page. The clients were behind throughout, so the shard ran flat out, and the node had to catch up against that. Its log disk delayed work by 250 ms at one point. It was not profiled.

**The rates** are well below [those of 0.5.0](rigs-0.5.0.md), and below the 11% that [runs in turn](cost-of-0.6.0.md) gave as the cost of the fixes.
This machine was another one, its memory was not written to beforehand, and 0.5.0 was not run on it. So these runs do not say how much is the program's doing.

## Three later runs on disk

These ran in a row on 9862575e, on the same machine.

| In their order | First | Second | Third |
|---|--:|--:|--:|
| Top rate | 37,328 | 25,123 | 28,116 |
| Rate, quiet | 30,451 | 23,504 | |
| In the backup | 25,952 | 23,341 | |
| In the rejoin | 32,137 | 26,645 | |
| Rejoin, s | 7.2 | 9.7 | |
| A node's peak memory, MiB | 2,342 | 2,470 | 2,015 |
| Processor time that the host withheld, % | 2.7 | 12.2 | 4.7 |
| The delay of the primary's log disk when it gave way, ms | 14 | 13 | 12 |
| Outcome | Every check passed | Every check passed | Timed out before its checks |

**Why the primary changed.** Each log says that the primary gave way, because its log disk delayed work a hundred times as long as those of the others.
In this rig the others are in memory, at 0.1 ms. So the node did what [the manual](../docs/failover.md#a-node-that-limps) says, and a standby in memory led from then on.
These rates are therefore not those of a primary on disk. This may also be why the primary changed in the runs of 0.5.0, which kept no logs.

**Why the third failed,** by reading. The change came during the warm-up. The rig tells a node's lag by a clock that it writes to the first primary, and that was a standby by then.
So it waited for 90 s, while the logs show all five nodes serving. The rig was not changed, and the run was not repeated.

## Method

The first five are of 365a9121, from a plain build, on a virtual machine with 32 cores of an AMD EPYC and 125 GB. Later fixes make the primary check each page that a repair copies, and were not measured.

```sh
bench/rig.py memory --rate 40000 --seconds 8 --repo-dir FOLDER_ON_THE_DISK
bench/rig.py disk --rate 40000 --seconds 8
```
