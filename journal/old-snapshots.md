# Reading from an old snapshot

**Problem.** [The audit](bugs/audit.md) stalled behind a scan that could not finish. A scan read one version page
for each update since its snapshot, each after the last. If undoing an update takes c seconds and the table gets
U a second, the scan's time grows as e^(cU): harmless at 0.3 µs in the cache, endless at 300 µs from a disk.

Figures are from `bench/long_reads.py` on 8-core virtual machines, each holding a primary, a standby and 64 clients
that ran flat out (14,000 to 32,000 payments a second). The snapshot was 20 s old when the read began. Machines
differ by up to a factor of two.

## Options

| Option | Why, or why not |
|---|---|
| Parallel reads alone | Reasoned: six helper threads already filled the disk's queue. It lowers c and leaves the exponent |
| **Take up to 32 MiB of rows back together, newest version first** | A version page holds about 110 updates, so a table of a few such windows reads its history a few times, in order. A far larger one still reads a page for each update, but in parallel, and there each update cost the disk a write too |
| **Shortcuts in a busy row's chain** | One row's versions cannot be read in parallel. They cost 1 to 2 of a ledger payment's 526 bytes of log |
| **Flag a row's first version; log transaction numbers in small ranges** | A table that only grows, which is the largest, then needs no version at all |
| Sort the history by key into temporary files | Reasoned: linear on any disk, but it needs several merge levels, sharing among threads, and does nothing for point reads |
| Copy a leaf when it first changes under a long snapshot | Reasoned: 8 KiB an update, on the commit path |

Older programs ignore all that was added to pages. A shard with nodes of both kinds gave the same sums on each, with
either kind as primary.

## Results

`ledger`, 200,000 accounts, 32 MiB of cache. Seconds; three runs each, the two versions alternating on one machine
except for the first old run.

| Read | 45dc2b4, either node | b7d3802, primary | b7d3802, standby |
|---|---|---|---|
| Sum of accounts | Over 40 | 2.9, 2.6, 2.7 | 1.0, 1.0, 1.1 |
| Count of transfers | Over 40 | 0.6, 0.6, 0.6 | 1.8, 1.8, 2.0 |
| Join of both | Over 40 | 8.8, 7.8, 7.6 | 6.6, 7.1, 7.1 |

With 12 million accounts and 256 MiB, one run each, on different machines:

| Read | 45dc2b4: primary, standby | 32d26e2: primary, standby |
|---|---|---|
| Sum of accounts | Over 90, 7.4 | 9.4, 8.5 |
| Count of transfers | 6.4, 3.8 | 0.5, 5.0 |
| Join of both | Over 90, 26 | 212, 41 |

So the standby gained nothing there, and the join stays slow: one thread fills its hash table, for half of the time.

The commit path, in `txn_ledger` with 4 threads, six alternating runs with only `txn` and `tree` differing: 9.0 to 11.0 µs
of processor time before and 8.5 to 11.0 after on `uniform`; 9.3 to 10.4 and 9.5 to 10.6 on `ledger`.

## What the first version missed

The primary's sum of 200,000 accounts, at each step:

| Step | Seconds |
|---|---|
| Windows and shortcuts | 10.7 |
| Longer stretches for helper threads, to share more reads | 16.2 |
| Read ahead even while frames are short | 6.5 |
| A scan reuses its own frames | 2.9 |

We took the disk for the limit, and the second step made things worse. The standby, on the same disk, was four to ten
times as fast. Read-ahead gave up whenever anyone waited for a frame, and then the scan got one frame at each turn, like
any payment.

## What an old snapshot did to others

It held `settled` back, so every later statement had to look up the fate of each row written since, on disk after 65,536
transactions. Clean-up now passes over the lanes a second time, ahead of the snapshots, and logs `decided`. A transaction
that has written and stays open still holds that back.

Afterwards, clean-up has the whole history to read. It took 64 pages of one lane at a time, and read ahead pages of other
lanes that were evicted unused: 57,174 reads for 4,236 pages. It now follows all lanes side by side.

## DDL behind a reader

A queued `DROP INDEX` stopped payments until the reader ended, as in PostgreSQL. Never barring newcomers would starve
DDL, and a default `lock_timeout` would fail migrations. So it bars them for 250 ms, stands aside until the long holders have
gone, and doubles its patience. Behind a 5 s reader, the slowest payment took 4,718, 4,729 and 4,703 ms before, and 251 ms
in each of three runs after; the `DROP INDEX` took 4.7 s either way. Long readers that always overlap can still cause a
stall as long as one of them, after about ten tries.
