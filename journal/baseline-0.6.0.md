# The baseline of 0.6.0, and rigs that measure a disk

**Problem.** [The rigs of 0.6.0](rigs-0.6.0.md) measured no disk: the primary saw standbys whose logs were a hundred times as fast, and handed its role to one.
Their ledger was also a quarter of the size that matters, and their archive filled the memory in two minutes.

## The figures

All are of 597764ff, from a plain build, on a virtual machine with 32 cores of an AMD EPYC, 128 GiB and one virtual disk with ext4. Nothing else ran on it,
and its memory had been written to once beforehand. Each column is one run, in their order. There were no other runs at these sizes.
Every check passed at full size and in the drill. The last two tables come from a second such machine, and **four of their six runs did not end well**, as is said below each.

### Full size

`bench/rig.py full-size --account`: 7.7 million accounts, which are 20 GB, in 2 GiB of cache. 128 clients send eight payments in a round trip, with their receipts.

| | First | Second | Third |
|---|--:|--:|--:|
| `disk_carries` | 0.50 | 0.54 | 0.60 |
| Loading, s | 54 | 57 | 66 |
| The first 45 s, flat out, a second | 22,297 | 27,074 | 21,361 |
| The next 15 s | 25,449 | 20,855 | 28,494 |
| Their p50; p99, ms | 36; 126 | 46; 131 | 32; 101 |
| **The last 40 s of a minute with 40,000 offered** | **23,186** | **21,011** | **21,005** |
| Its worst and best 5 s, thousands a second | 13; 39 | 14; 32 | 14; 36 |
| Its p99, counted from when a payment was due, s | 28 | 26 | 29 |
| **The primary's KB; transfers, for a payment** | **34.7; 1.82** | **36.7; 1.88** | **34.5; 1.81** |
| Its µs | 187 | 192 | 214 |
| The standby, in memory: `own_kb`; µs | 21.3; 68 | 19.9; 71 | 21.2; 79 |
| Room on the disk afterwards, GB | 40.8 | 41.3 | 40.5 |

[The account](disk-account.md) divides those bytes and transfers by cause.

### The drill

`bench/rig.py drill`, in turn with the runs above: five nodes with 2 million accounts, which are 5 GB, in 1 GiB of cache. 64 clients offer 40,000 a second, with their receipts.

| | First | Second | Third |
|---|--:|--:|--:|
| `disk_carries` | 0.43 | 0.45 | 0.51 |
| Top rate, over 11 s | 47,987 | 47,233 | 51,600 |
| Its p50; p99, ms | 10; 25 | 10; 25 | 9; 26 |
| Rate in the quiet phase; p99, s | 29,079; 4.4 | 25,456; 4.8 | 31,304; 3.4 |
| The primary's KB; transfers; µs there | 18.2; 0.49; 208 | 17.4; 0.47; 191 | 18.1; 0.48; 167 |
| Rate in the backup; p99, s | 31,720; 5.4 | 32,414; 5.9 | 33,883; 4.1 |
| The backup, from three standbys, s | 4.9 | 4.7 | 4.6 |
| From the kill to the next write, s | 0.06 | 0.05 | 0.05 |
| **Rejoin by rewind after 10 s away, s** | **18.9** | **21.4** | **19.0** |
| Rate in the rejoin, with a primary in memory; p99, ms | 40,499; 950 | 39,934; 128 | 40,062; 20 |
| Comparing pages, under load for the first 50 to 55 s | 75 s | 66 s | 63 s |
| Restore, s | 22.1 | 22.9 | 18.6 |
| Least free memory, GiB | 25 | 25 | 25 |

n1 led until it was killed, in each run. [Where the time goes](where-the-time-goes.md) divides these phases up.

### Rows

`bench/rig.py rows --account`: 8 million accounts, which are 6.7 GB of aged rows. 128 clients run flat out, without receipts.

| | First | Second | Third |
|---|--:|--:|--:|
| Loading, s | 65 | 66 | 67 |
| **A sixteenth cached** (about 416 MiB): a second | **20,758** | **14,040** | **17,700** |
| p50; p99, ms | 49; 72 | 67; 203 | 56; 92 |
| **The primary's transfers; KB** | **5.13; 44.0** | **5.13; 44.1** | **5.61; 48.4** |
| Its µs; the standby's `own_kb` | 144; 8.0 | 169; 8.1 | 190; 8.1 |
| **A thirty-second cached** (197 MiB): a second | **15,485** | **15,881** | **15,565** |
| p50; p99, ms | 67; 101 | 66; 97 | 67; 97 |
| **The primary's transfers; KB** | **6.31; 53.0** | **6.31; 53.0** | **6.32; 53.1** |
| Its µs; the standby's `own_kb` | 175; 15.5 | 167; 15.5 | 174; 16.1 |
| The last checks | Cut off | Passed, in 202 s | Passed, in 216 s |

**None of these has a `disk_carries`.** They ran under a limit of 620 s, which was a wrong guess: the checks take over three minutes with so small a cache, and a whole run needs about twelve.
The limit ended the first in its last checks, and the others in `fio`. The runs below took turns with them on the same disk, and got 0.47 to 0.59.
In the third, the cleaner was still reading during the first count, and the data shrank from 7.4 GB to 6.7 afterwards. That is probably the end of the clean-up after loading.

### Full size, with the standby on the disk

`bench/rig.py full-size --on-disk standby --account`. The primary is in memory. The standby is synchronous, so its disk sets the rate: sessions wait for it for three quarters of their time.

| | First | Second | Third |
|---|--:|--:|--:|
| `disk_carries` | 0.50 | 0.47 | 0.59 |
| The first 45 s, flat out; the next 15 s | 18,175; 31,234 | 31,462; 51,387 | 36,820; 31,328 |
| **With 40,000 offered** | **31,119** | **39,973** | **36,694** |
| Its worst and best 5 s, thousands; p99, s | 19; 55; 11 | 31; 68; 9 | 26; 70; 6 |
| **The standby's KB; transfers** | **20.8; 0.20** | **21.7; 0.25** | **20.1; 0.23** |
| The rate while it takes a backup | 41,405 | 36,371 | 38,809 |
| That backup's MB/s, of the 300 allowed | 117 | 133 | 87 |
| The standby's worst delay, s | **13.6** | 0.25 | 0.94 |
| Room on the disk afterwards, GB | 56.9 | 48.1 | 48.5 |
| Processor time that the host withheld, % | 9.3 | 0.5 | 0.6 |
| Outcome | **Failed** | Passed | Passed |

In the first, the books balanced, but `tideline compare` was cut short: it could not read at a position that a node had not applied. The rig had started it while the standby was about 12 s behind.
So that run's pages were not compared. The rig now waits for the standby first, which has run only at small sizes. The standby counted as limping for half the time, and writes are not held back for such a one.

### Ten minutes

Only a small shard has run that long: 1,000 payments a second for 600 s. Of 4.9 GB of archived log, 170 MB were in memory at the end, as after the first minute. Runs took another 195 MB, and go on growing.
At peak they would come to about 8 GB in ten minutes.

## Keeping the primary on the disk

| Option | Verdict |
|---|---|
| `failover_timeout=60s` | It also changes the outage, and every limit that is counted in timeouts |
| A setting that turns the judgement of limping off | The product would gain a switch for a benchmark's sake |
| Slowing the standbys' files down to the disk's delay | The rig would then measure its own model of a disk |
| **`tideline pause`, until the standbys are frozen** | An operator's command that 0.6.0 has too. The failover itself then runs with its defaults |

Only the last was tried. Resuming before the freeze would leave a moment in which n1 could give way.

**What it leaves.** The node on the disk still counts as limping: for 51 to 70% of the time at full size, and for 47 to 68% of a rejoin. A limping standby does not hold writes back.
So a shard whose disks are all alike may slow its clients in a rejoin where this rig does not.

## Keeping the archive small

A backup and an expiry every minute would free it, but would be most of the load. So the rig punches holes into chunks that are 20 s old, once every node's checkpoint has passed them.
The archiver does all its work, and names and sizes stay. The drill stops this when its backup begins, so its restore is a real one. Runs are left alone, since longer ones are merged from them.

## What `disk_carries` does not tell

It is a yardstick between machines, and no limit. At full size the node moved 725 to 805 MB/s, and `fio` then got 515 to 615 from the same disk.
The node keeps 110 transfers under way and `fio` 41, and the collector's are large. A run with a better `disk_carries` was not the faster one either, since the disk changes from minute to minute.
