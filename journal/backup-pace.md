# What a backup costs commits

Commit p99 during a backup was up to 2.6 times the quiet one, against a goal of 1.2. Figures are from virtual machines
with 8 cores, under `ledger` at 10,000 a second, with `pgbench` on the same machine.

## The cause

Variants took turns within one run, three times each; these are the medians of p99, in ms.

| 1 GB, in memory | One node | Three nodes |
|---|--:|--:|
| No backup | 0.57 | 0.93 |
| As it was | 2.60 | 3.83 |
| The same, storing nothing | | 2.25 |
| Threads at `SCHED_IDLE` | 3.84 | 4.27 |
| Threads with a time slice of 100 ms | 1.72 | 3.52 |
| Yielding after each 256 KiB | 1.50 | 2.11 |
| The command alone, over and over, copying nothing | 0.72 | 1.44 |

Most of it was a commit waking on a processor where a backup was compressing. The guess that the lowest priority would
cure that was wrong: it was worse. Probably the kernel sends other programs' threads to such a processor as if it were
idle, and then shares it between the programs evenly. The rest was the size of transfers. Leaving out the folder
store's syncs gained nothing, while writes of 128 KiB took 1.66 ms to 1.40. Smaller reads trade speed for latency:

| 20 GB, 2 GiB of cache, about 1.0 ms when quiet | As it was | Yielding, 1 MiB reads | 256 KiB | 128 KiB | 64 KiB |
|---|--:|--:|--:|--:|--:|
| p99, ms | 4.75 | 1.88 | 1.77 | 1.40 | 1.26 |
| MB/s | 2,000 | 1,950 | 1,490 | 1,220 | 940 |

## What runs

- **A standby takes the backup** where there is one to spare. With a machine for each node, p99 was 0.9 to 1.1 times the
  quiet one, at 1.2 to 1.4 GB/s. Only this meets the goal. The request carries the primary's saved position, or a lagging
  standby's backup would miss the last commits. A local shard keeps the primary, which alone can hurry the archive.
- **A busy primary gives way**, with transfers of 128 KiB. For 20 million accounts in 1 GiB of cache, p99 went from 2.67,
  2.73 and 2.96 ms to 1.83, 1.81 and 2.02, against 1.1 to 1.3 when quiet. Speed fell from 1,320 to 900 MB/s.
  For 20 GB in 2 GiB it was 3.9 ms against 2.3 when quiet, at 1.2 GB/s. That quiet figure had been 1.1 at `45dc2b4`, where a
  backup gave about 3; why it rose was not found here.
- **After a slow short transfer come long ones.** With the load flat out, short ones waited their turn behind eviction and
  the backup took 22 s in place of 7.7 (`931c51a`). Now it takes 10 s. The load keeps about 70% of its rate, as it did before.
- **A quiet node uses every processor.** On half of them, and with half of the data in its cache, a backup was half as fast as
  `pg_basebackup`. Both spend their time in zstd at level 1, so twice its speed would take a weaker compression.

One run on 20 GB had stalls of 2 to 7 s, with and without a backup. A repeat and a longer quiet run had none.
