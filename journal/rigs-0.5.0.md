# The rigs: 0.5.0 beside 0.4.0

**Question.** Does 0.5.0 meet its targets for peak and for rejoin? In memory it holds peak, its top rate is 1.3 times 0.4.0's, and it rejoins in 2.7 s against 12.0.
The top rate, the processor and two of three latencies miss their targets. On one disk it held peak in the last three runs, **but one rejoin took 30 s,** and [a run just before](slow-spells.md) fell below peak.

## The release

These runs follow the fix of [the slow backup](archive-beside-runs.md), whose cause the later sections did not know. Commands and machine are as below. 0.5.0 is 035811303, which lacks the collector's allowance for slow spells, and later changes to the second site and to commands.

| Memory rig; all passed every check | 0.4.0 | 0.5.0 | 0.4.0 | 0.5.0 | 0.4.0 | 0.5.0 |
|---|--:|--:|--:|--:|--:|--:|
| Top rate | 51,939 | 64,845 | 50,637 | 69,070 | 53,114 | 76,084 |
| Least rate of the three phases | 39,993 | 39,880 | 39,906 | 39,816 | 40,000 | 39,973 |
| p99, quiet, ms | 7.9 | 6.9 | 6.5 | 6.6 | 5.6 | 6.7 |
| In the backup | 14.6 | 7.1 | 10.4 | 7.1 | 6.5 | 6.9 |
| In the rejoin | 151 | 42 | 332 | 37 | 81 | 34 |
| Rejoin by rewind, s | 11.40 | 3.16 | 12.03 | 2.51 | 12.18 | 2.65 |
| Backup, s | 7.5 | 29.1 | 7.5 | 15.2 | 32.5 | 17.2 |
| Restore, s | 12.5 | 14.4 | 13.0 | 10.8 | 17.1 | 11.2 |
| The archive behind at worst, s | 0.10 | 0.88 | 0.59 | 0.64 | 0.78 | 1.07 |
| µs for a payment: the primary; the machine | 186; 470 | 151; 324 | 186; 466 | 151; 327 | 189; 479 | 144; 325 |
| A node's peak memory, GiB | 2.5 | 2.1 | 2.3 | 2.2 | 2.4 | 2.3 |
| The virtual cores waited for the host, s | 36 | 39 | 59 | 6 | 6 | 2 |

| Disk rig, 0.4.0 at 20,000 and 0.5.0 at 40,000; all passed every check | 0.4.0 | 0.5.0 | 0.4.0 | 0.5.0 | 0.4.0 | 0.5.0 |
|---|--:|--:|--:|--:|--:|--:|
| Top rate | 26,635 | 57,370 | 27,482 | 60,287 | 24,030 | 58,537 |
| Least rate of the three phases | 19,991 | 39,999 | 19,997 | 39,966 | 18,709 | 40,002 |
| p99, quiet, ms | 20 | 8.7 | 20 | 15 | 29 | 9.4 |
| In the backup | 25 | 13 | 17 | 11 | 969 | 42 |
| In the rejoin | 23 | 32 | 22 | 12 | 20 | 43 |
| Rejoin by rewind: s; GB through the disk | 6.95; 12.4 | 3.85; 7.9 | 7.60; 12.0 | **29.89**; 18.3 | 8.18; 12.9 | 4.71; 8.3 |
| Backup, s | 11.7 | 15.6 | 11.6 | 15.2 | 15.1 | 16.7 |
| Restore, s | 6.9 | 13.6 | 7.1 | 16.4 | 7.6 | 13.6 |
| The disk, for a payment: KB; transfers | 33.1; 2.62 | 18.0; 0.57 | 33.1; 2.61 | 17.8; 0.57 | 32.6; 2.54 | 17.7; 0.56 |
| Least free memory, GiB | 60 | 32 | 59 | 24 | 58 | 30 |
| The virtual cores waited for the host, s | 2 | 9 | 2 | 13 | 30 | 10 |

The slow rejoin was not traced. Its disk moved 610 MB/s, which fits a slow spell.

## Method

Each rig had its own quiet 32-core EPYC with 128 GiB. Both programs are from `make build`, and the newer `bench/rig.py` drove both. 0.4.0 is abed9a6.
Untouched memory is slow there, so 104 GiB were written to `/dev/shm` and removed before the first timed run. The runs are listed in their order.

## The memory rig on ad36de7e6

`TIDELINE_BIN=BUILD/bin bench/rig.py memory --rate 40000 --seconds 8 --repo-dir DIR`, with the repository on the disk. This time 90 GiB were touched first.
All six runs passed every check, and rejoined by rewind.

| | 0.4.0 | 0.5.0 | 0.4.0 | 0.5.0 | 0.4.0 | 0.5.0 |
|---|--:|--:|--:|--:|--:|--:|
| Top rate | 50,101 | 76,810 | 52,635 | 65,010 | 51,460 | 77,410 |
| Rate, quiet | 40,001 | 40,001 | 40,000 | 40,003 | 39,997 | 40,002 |
| In the backup | 39,991 | 39,993 | 39,971 | 40,001 | 39,993 | 40,006 |
| In the rejoin | 39,907 | 39,773 | 40,028 | 39,819 | 39,847 | 39,814 |
| p99, quiet, ms | 9.4 | 7.0 | 6.5 | 6.3 | 6.5 | 7.6 |
| In the backup | 11.9 | **579** | 8.4 | **1,528** | 10.0 | **1,528** |
| In the rejoin | 326 | 30 | 242 | 33 | 121 | 35 |
| Rejoin, s | 11.52 | 3.06 | 11.54 | 2.96 | 12.40 | 3.16 |
| Backup, s | 7.1 | **74.9** | 25.6 | **127.8** | 30.8 | **68.1** |
| Restore, s | 11.8 | 22.5 | 18.0 | 31.7 | 17.7 | 21.2 |
| The archive's worst lag, s | 0.1 | 6.6 | 1.1 | 7.7 | 0.9 | 4.5 |
| The primary's µs for a payment | 191 | 141 | 194 | 154 | 197 | 144 |
| The machine's | 465 | 360 | 452 | 357 | 470 | 341 |
| `peak_memory_gib` | 2.5 | 4.3 | 2.4 | 4.3 | 2.5 | 4.2 |
| Least free memory, GiB | 56 | 37 | 54 | 35 | 54 | 38 |
| The virtual cores waited for the host, s | 30 | 14 | 17 | 18 | 12 | 6 |

**The backup is worse in all three runs, and the cause is not known.** With the same command on another machine, db1beced3 took 19 to 20 s with a p99 of 7 ms in its two good runs.
The cores waited little for the host. The median latency in the backup stayed at 2.3 to 2.4 ms and p99.9 is close to p99, which suggests a few long stalls. No run was traced.
Two changes since then are suspects: bulk work on a tmpfs has no window, so nothing paces the backup's reads; and runs are written and merged on the repository's disk. The second may also explain the higher peak of memory.

### The disk rig on ad36de7e6

`bench/rig.py disk --seconds 8`, with 0.4.0 at 20,000 and 0.5.0 at 40,000.

| | 0.4.0 | 0.5.0 | 0.4.0 | 0.5.0 | 0.4.0 | 0.5.0 |
|---|--:|--:|--:|--:|--:|--:|
| Top rate | 27,593 | 43,436 | 28,846 | 60,606 | 22,112 | 39,808 |
| Rate, quiet | 19,994 | **36,341** | 19,996 | **38,115** | 20,003 | 40,010 |
| p99, ms: quiet; backup; rejoin | 23; 20; 25 | 950; 895; 19 | 21; 13; 12 | 1,411; 895; 24 | 17; 26; 29 | 8.7; 1,468; 25 |
| Rejoin, s | 6.71 | 8.41 | 12.41 | 5.51 | 9.50 | 2.53, by replay |
| KB; transfers | 33.1; 2.66 | 16.0; 0.47 | 33.4; 2.71 | 15.8; 0.45 | 32.4; 2.55 | 18.6; 0.62 |
| The virtual cores waited for the host, s | 4 | 5 | 10 | 93 | 38 | 10 |
| Outcome | Passed | **Out of memory** | Passed | **Out of memory** | Passed | Passed |

The two failures came after the rejoin, so their data is unchecked. In the run that passed, all clients reconnected 11 s before the planned fault, and the node needed no rewind.
An unplanned change of primary would fit that, but no logs were kept.

### Beside the targets

For the memory rig: median and range. The rejoin at 20,000 and the bytes in a rejoin are of an earlier commit.

| | 0.4.0 | 0.5.0 | Target | |
|---|--:|--:|--:|---|
| Disk: rate held through backup, failover and rejoin | 20,000 | 36,300 to 40,000 | 40,000 | Missed in two runs of three |
| Disk: KB; transfers for a payment | 33.1; 2.66 | 16.0; 0.47 | 22; 1.6 | Met |
| Memory: top rate | 51,500 (50,100 to 52,600) | 76,800 (65,000 to 77,400) | Twice | Missed: 1.49 times |
| Memory: the machine's µs at peak | 465 (452 to 470) | 357 (341 to 360) | Half | Missed: 0.77 |
| Memory: p99, quiet, ms | 6.5 (6.5 to 9.4) | 7.0 (6.3 to 7.6) | 5 | Missed |
| In a backup | 10.0 (8.4 to 11.9) | 1,528 (579 to 1,528) | 10 | **Missed, and far worse than 0.4.0** |
| In a rejoin | 242 (121 to 326) | 33 (30 to 35) | 25 | Missed |
| Memory: rejoin at 40,000, s | 11.5 (11.5 to 12.4) | 3.06 (2.96 to 3.16) | 3 | Missed narrowly in two runs of three |
| Disk: rejoin at 20,000, s | 7.5 | 1.8 | 3 | Met in one run |
| Disk: rejoin at 40,000, s | | 5.5 and 8.4 | 7 | Met in one of those two |
| Disk: bytes in a rejoin for a byte of log | About 4.1 | About 1.8 | 1.6 | Missed, by the estimate below |
| A rejoin's core-seconds for a GB of log | | | 2 | The rigs do not measure it |
| Page versions read at 2 TiB, GB | | | 0.5 | The rigs do not measure it |

## Earlier commits

### The memory rig

`bench/rig.py memory --rate 40000 --seconds 8 --repo-dir DIR`, with the repository on the disk. 0.5.0 is db1beced3. All six runs passed every check, and rejoined by rewind.

| | 0.4.0 | 0.5.0 | 0.4.0 | 0.5.0 | 0.4.0 | 0.5.0 |
|---|--:|--:|--:|--:|--:|--:|
| Top rate | 51,444 | 64,163 | 53,112 | 31,076 | 49,599 | 61,090 |
| Rate, quiet | 40,007 | 39,998 | 39,998 | **23,005** | 39,984 | 40,016 |
| In the backup | 40,003 | 39,998 | 39,991 | **25,269** | 39,963 | 40,004 |
| In the rejoin | 39,945 | 39,886 | 39,927 | 49,318 | 39,968 | 40,116 |
| p99, quiet, ms | 7.0 | 6.6 | 6.3 | 5,013 | 7.9 | 7.0 |
| In the backup | 8.0 | 6.5 | 6.6 | 22,138 | 10.8 | 7.3 |
| In the rejoin | 180 | 38 | 228 | 16,448 | 252 | 31 |
| Rejoin, s | 12.52 | 3.76 | 12.22 | 12.15 | 13.36 | 5.38 |
| Backup, s | 26.2 | 19.3 | 26.9 | 41.6 | 27.8 | 19.7 |
| Restore, s | 16.8 | 13.2 | 15.9 | 20.4 | 16.7 | 15.3 |
| The primary's µs for a payment | 194 | 160 | 188 | 189 | 190 | 175 |
| The machine's | 463 | 376 | 448 | 339 | 477 | 390 |
| Least free memory, GiB | 54 | 48 | 54 | 32 | 54 | 47 |
| The virtual cores waited for the host, s | 10 | 15 | 8 | **1,129** | 10 | 4 |

**The second run of 0.5.0 did not hold the rate.** Its cores waited for the host a hundred times as long as in the others. That is the likely cause, but it was not shown, and the run counts.

An earlier fill had failed on a cold machine. So before memory was touched, 0.5.0 ran with `--seconds 1 --warm-s 1`, and was stopped after 60 s, just before the rejoin.
The fill passed, so that failure is still unexplained. The top rate was 10,576, and n4 warned that its log disk delayed work by 68 ms.

### The disk rig

`bench/rig.py disk --rate RATE --seconds 8`. 0.5.0 is 776d4e78e. **There was time for one run of each, not three,** and only the first reached its checks.

| | 0.5.0 at 20,000 | 0.5.0 at 40,000 | 0.4.0 at 20,000 |
|---|--:|--:|--:|
| Top rate | 59,965 | 52,882 | 20,312 |
| Rate: quiet; backup; rejoin | 20,002; 19,989; 20,390 | 40,019; 40,024; 40,199 | 19,994; 19,985; 20,028 |
| p99 in those, ms | 7.4; 13; 42 | 13; 59; 15 | 23; 32; 23 |
| Rejoin: s; GB through the disk | 1.81; 3.5 | 5.42; 8.7 | 7.49; 11.9 |
| Backup, s | 17.9 | 27.2 | 11.3 |
| The disk, for a payment: KB; transfers | 17.4; 0.73 | 18.2; 0.59 | 32.3; 2.54 |
| µs for a payment: the primary; the machine | 175; 394 | 175; 388 | 225; 464 |
| Worst lag, s: a standby; the archive | 0.15; 0.1 | 3.9; 3.0 | 0.16; 0.09 |
| Least free memory, GiB | 48 | 0 | 62 |
| The virtual cores waited for the host, s | 5 | 48 | 66 |
| Outcome | Passed | **Failed** | Stopped for time, before its checks |

At 40,000 the machine ran out of memory after the rejoin, while pages were compared under load. Four nodes and the repository keep their files in that memory; which of them took how much was not recorded.
The new primary's log said "writes wait for checkpoints on n2, at 190.6 MB of log a second", so by then it was limiting the rate. The comparison had not ended after more than a minute.

0.4.0's top was 26,000 to 29,000 in earlier runs, so the gain is nearer two times than three. The backups are not of equal size, since a faster build makes more payments before its backup.

### Beside the targets then

For the memory rig: median and range.

| | 0.4.0 | 0.5.0 | Target | |
|---|--:|--:|--:|---|
| Disk: rate held through backup, failover and rejoin | 20,000 | 40,000 | 40,000 | Not shown: that run failed before its checks |
| Disk: KB; transfers for a payment | 32.3; 2.54 | 17.4; 0.73 | 22; 1.6 | Met, in one run |
| Memory: top rate | 51,400 (49,600 to 53,100) | 61,100 (31,100 to 64,200) | Twice | Missed: 1.19 times |
| Memory: the machine's µs at peak | 463 (448 to 477) | 376 (339 to 390) | Half | Missed: 0.81 |
| Memory: p99, quiet, ms | 7.0 (6.3 to 7.9) | 7.0 (6.6 to 5,013) | 5 | Missed |
| In a backup | 8.0 (6.6 to 10.8) | 7.3 (6.5 to 22,138) | 10 | Met in two runs of three |
| In a rejoin | 228 (180 to 252) | 38 (31 to 16,448) | 25 | Missed |
| Memory: rejoin at 40,000, s | 12.5 (12.2 to 13.4) | 5.4 (3.8 to 12.2) | 3 | Missed |
| Disk: rejoin at 20,000, s | 7.5 | 1.8 | 3 | Met, in one run |
| Disk: rejoin at 40,000, s | | 5.4 | 7 | Within it, in the run that failed later |
| Disk: bytes in a rejoin for a byte of log | About 4.1 | About 1.8 | 1.6 | Missed |

The last row is an estimate: it takes the log as 167 MB/s for the 10 s away and the rejoin.
The rigs do not measure a rejoin's core-seconds for a GB of log (target 2), or the page versions read at 2 TiB (target 0.5 GB). No run was profiled, so these runs do not say what ran out in each miss.
