# Restore sorts the log

A restore replayed through the page cache. Once the data outgrew it, nearly every payment cost a read and a write of a
page. For 20 GB and 6.2 GB of `ledger` log, the disk saw 8 million requests and 125 GB, and a day of peak log would have
taken one to two days.

Figures are seconds of `tideline restore` on virtual machines with 8 cores and a disk good for 5 GB/s in order, with
nothing in the kernel's cache. The 20 GB repository was in memory. The old way is `45dc2b4`; the two ran in turn.

| Backup | Log | `cache_size` | Through the cache | Sorted |
|---|---|---|---|---|
| 20 GB | 6.2 GB of `ledger` | 2 GiB | 97, 101, 105 | 7.5, 8.8, 10.8 |
| 1.8 GB | 5.2 GB of `ledger` | 1 GiB | 12.9, 13.0, 12.5 | 4.3, 4.5, 4.3 |
| 1.8 GB | The same | 8 GiB | 6.8, 7.0, 6.9 | 3.6, 3.6, 3.6 |
| 1 GB, growing to 2 | 8.0 GB of `receipts` | 200 MiB | 14.6, 14.2, 14.9 | 8.8, 8.2, 8.4 |
| The same | The same | 8 GiB | 5.4, 5.5, 5.1 | 3.2, 3.0, 2.9 |

In the first row the disk now sees 78,000 requests and 30 GB.

## Options

The first three were only reasoned about.

| Option | Verdict |
|---|---|
| Give the whole cache to deferred edits | At 2 TB, 8 GiB of edits touch a fifth of the pages, so each sweep is still scattered |
| Sort the whole log in runs, and merge them | A day of `receipts` needs 26 TB of scratch space |
| Keep a zone's waiting edits in its own place in the page files | Needs no space, but works only until the zone is first written |
| A scratch file for each zone, applied when it is as large as the zone | Taken. Space is bounded by the data, new pages skip the scratch files, and the file system is the only index |

An earlier entry turned sorting down as a second replay. It is a second driver: what an edit does to a page is still
written once, and a test compares the files byte for byte with those of serial replay.

## What went wrong on the way

- **The disk queue.** It keeps 1 MiB in flight to protect commits, and a restore has none. Lifting it took the first
  row from 17.3 to 8.6 s. `backup verify` keeps it, since it may run beside a node.
- **Data that fits.** The first version, `02cbc95`, wrote each busy zone once a round. With 17 GB of `receipts` on 2 GB of
  pages and 2 GiB of memory it took 8.2 s against the old 6.3 s, and wrote eight times as much. Zones now stay in memory
  while they fit: 3.9 s. A short log still streams, because touching fresh memory was the largest item in the profile,
  about 2 processor seconds a GB on these machines.
- **Too little memory.** With 40 MiB for 20 GB, each write to a scratch file is a few KiB, and the first row takes 56 s.
  Zones can be no smaller than a backup's pieces. Above that size they grow with the memory, so the memory that is needed
  grows with the root of the data's size.

## Left as it is

Crash recovery and standbys must serve while they replay, and owe at most `redo_distance`. Killed at its top rate, a node
with 9 GB in 850 MiB of cache took writes again after 0.5 s, so sorting has nothing to gain there.
