# Collecting kept log for half the bytes

**Problem.** At full size, [collecting is a payment's largest cost](disk-account.md): 12.0 of 34.7 KB. The goal was 4 KB, in the 41 GB that 0.6.0 takes.

**Finding.** With 16 KiB for each record, one run at full size took 4.8 KB and 0.16 transfers on the primary, and 4.5 KB on a standby. But it ended with 44 GB.
So the budget is 14.5 KiB, where the model gives about 6.5 KB in 41 GB. **The goal is missed, and copying cannot reach it.**

That budget has not run at full size. With 500,000 accounts at 10,000 a second, on a crowded machine, `bench/values.py` counted 5.7 KB against 10.4 before, in one run each.
The files then took 4.3 GB against 3.5. Most of that difference lay in the bin, since that run had begun with a burst of 80,000 a second.

## The roofline

Receipts are replaced at random, so they die at one rate whatever their age, and no order of collection beats the oldest first. A file that is collected with the share *u* alive costs
*c* = 1.14 *u* / (1 − *u*) copies for a payment. `bench/micro/log_kept_choice.cpp` runs the real choice on two million records, and agrees with that.

| KiB for a record | Copies | KB, if each is read and written exactly once | With whole blocks, as built | Room at full size, GB |
|--:|--:|--:|--:|--:|
| 13, as in 0.6.0 | 0.51 | 7.4 | 9.7 | 38 |
| **14.5** | 0.35 | 5.0 | 6.6 | 41 |
| 16 | 0.25 | 3.7 | 4.8 | 44 |
| 20 | 0.12 | 1.7 | 2.3 | 52 |

The last two columns are scaled from the run with 16 KiB. A real node copies a little less than the model, since values also die while they are still in the log.
Rows and patches take 8.4 GB of the room, and the log and the bin about 2. **So no design that copies reaches 4 KB in 41 GB.** Each further GB saves about 0.5 KB.

0.6.0 had the same 41 GB with 13 KiB, because some of it lay in the bin. A pack took only a file that was smaller than itself, so packs were allocated while freed segments trickled away.
That room now holds values. Where the disk is short, or the log is slower than 16 MiB/s, the budget is what it was.

## Each change by itself

For each record that is copied, 0.6.0 moved 27 KB: it fetched 12.4, wrote 7.2 and read that back.

| Change | Gain | How known |
|---|---|---|
| A parity and samples, in place of reading the pack back | 6.8 KB a copy, which was 3.0 a payment | Arithmetic. The trace has 2.7 bytes read for each that is written before, and 1.6 after, with the next row |
| A first read of the usual size, not 8.5 KiB | About 1 KB a copy. Cold reads and backups gain too | The same trace. Whole blocks still make 11.3 KB of 7.2 |
| 14.5 KiB at peak | A third of the copies | The model |
| Packs that fit a freed segment | Pays for the row above. 93% of the packed bytes need no new block | The model |
| Choosing by deaths for garbage | Nothing under this load. See below | The model |

| Copies for a payment, at 14.5 KiB | Even | 80% to a fifth | 90% to a tenth | Zipf |
|---|--:|--:|--:|--:|
| By garbage alone | 0.345 | 0.485 | 0.423 | 0.488 |
| **By the rate of deaths too** | 0.345 | 0.351 | 0.230 | 0.366 |

Age, the usual stand-in for that rate, would collect old packs too early under an even load. Two censuses give the rate itself for nothing.
Hot and cold survivors need no sorting, since a pack holds neighbours in the log.

## What the read-back protected

A disk that [confirms a write and drops it](bugs/pack-was-not-read-back.md), just before the pack becomes the only copy.

| Option | Cost, of the pack's bytes | What gets through |
|---|--:|---|
| Read it all | 100% | A write that is lost later from the disk's cache, and any later damage |
| Rely on the standbys | 0 | Any drop, on a single node |
| Samples alone | 2% | A drop between two samples |
| A parity alone | 3% | A disk that drops many writes |
| **Both** | 5% | Two short drops in one column of one pack |

With a chance of one in a million for each block, the first loses a value in one pack of 60 if the drop comes late, and the last in one of two million whenever it comes.
The samples have since become [larger and twice as many](bugs/samples-missed-whole-writes.md), so both now cost about 8%.
A pack of under 8 MiB is still read whole, since a parity would be an eighth of it.

## What failed, or was not built

| Option | Result |
|---|---|
| Reading in sectors of 512 bytes | It would count as 7.7 KB and not 11.3. But `fio` made 71,000 to 88,000 such reads a second, against 80,000 to 99,000 of 12 KiB. Only the counter would gain |
| Punching a hole for each dead run | Peak needs 10,000 a second. On ext4 with `discard`, on a crowded machine, one took 0.5 to 1 ms. And every block of the log would be allocated anew |
| Holes only for runs of 64 KiB | By arithmetic it halves the copies, with 2,400 holes a second, which is still more than that disk gave |
| Moving survivors into the dead ranges of young segments | By arithmetic a quarter fewer copies, but each is a scattered write |
| Joining neighbours that are up to 2.2 times as ripe, not 1.3 | A small database fills more of its packs, 84% and not 70%, but copies up to a fifth more under uneven loads |
| The rate of deaths, at first | It copied up to 41% *more* with little room. The empty end of a reused file passed for garbage in a cold pack, and its successor was as loose. A run must now free a third |

**The one design that would beat the roofline writes the log itself around the survivors.** A segment is reused when a third of it is alive, and nothing is copied, in the room of 0.6.0.
But a flush of 900 KB becomes some 50 writes on the commit path, which is 0.3 transfers more for a payment. And each segment needs a stored map from positions to places. It was not built.

## Receipts that are added

`bench/values.py` with 500,000 accounts at 10,000 a second, on a crowded machine. Nothing is copied when receipts are only added, nor when the oldest of nine partitions is dropped again and again:
new values take the freed pages, and whole files die. The pages of a dropped table keep their records until they are used again, so a drop alone gives no room back.

## A backup from a standby at full size

**It still makes only 133 MB/s of the 300.** In one run with 16 KiB, the standby took 18.2 KB a payment at 41,000 a second before the backup, and 18.7 at 38,700 during it. That is 750 and 720 MB/s, and the disk was 92% busy.
The log took 8.2 KB, merging 3.5, the backup 3.3 and the collector 2.1, which thus fell behind: the node ended with 52 GB. With the backup's 300 MB/s and a collector that keeps up, the disk must give about 1,050.
Putting collection off for a backup, as for a catch-up, would give that backup about 210 MB/s, for 0.3 GB of room each second. It was not built.

## Wrong guesses

- That the backup was slow because of its scattered values. They were a fifth of what it read.
- That a steady load would free nothing at all. Small packs find no file of their size, most of all in a database of a few dozen segments. What they allocate trickles back through the bin, which held 1.4 GB beside 2 GB of kept files, after a burst.
