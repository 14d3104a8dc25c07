# Reading page versions a block at a time

## Problem

At 2 TiB a rewind read 5.5 GB of page versions. Only a family's digest shows that a version was lost, and a family is 16 chunks there, in two copies.
So the first use of one page read 2.1 MB, and a few thousand scattered pages read everything. The census of kept log read the rest.

The floor is one block of 4 KiB for each 512 neighbouring pages that are used.

## Options

Only the last was built; the other numbers are arithmetic.

| Option | Verdict |
|---|---|
| A digest for each chunk in the control file | 512 KiB in every update of it, and still 130 KiB for one page |
| Write a version without checking the one that it replaces | Helps a rewind alone. A start and a failover read pages |
| Sums of what the files hold, stored with the seals | The digest counts the journal too. Its two million changes touch nearly every block, which would have to be read to add them |
| **A file with each block's share of the digest, journal included** | Chosen: 5.5 MB at 2 TiB. It counts only where it adds up to the digest, so it needs no twin, no order of writes and no gate for 0.4.0 |

**A trap.** After a crash the control file may name two digests. Summaries that add up to the older one may be stale, since the batch can have passed through the journal
into the files. To adopt that digest would later make a sound node `unusable`. So such a family is read whole, as before.

A block's second copy is read only if the first fails, or once nine blocks of its chunk are needed. That halves the bytes, but an older second copy is mended later.

## Numbers

A sparse shard of 2 TiB whose ledger has each page in a block of its own, under 2,000 payments a second. One run each, on four cores of a crowded machine, so the times say little.

| Versions read until the node serves | Before | After |
|---|--:|--:|
| Clean restart of a standby | 501 MB, 4.9 s | 83 MB, 1.8 s |
| Start after a kill | 575 MB, 5.2 s | 88 MB, 1.6 s |
| Rejoin that discards 650 MiB of log and copies no page | 710 MB, 5.4 s | 87 MB, 2.2 s |
| A standby, from the shard's start through 20 s of payments | 4.4 GB | 0.9 to 1.0 GB |

At 512 GiB, a rewind of 921 MiB of pages read 241 MB, where [an earlier run](rejoin-intake.md#page-versions-at-2-tb) of 1.2 GB read 1.26 GB.

## What is left

- Each opening reads the journal of versions, which is at most 70 MB at any size. A rewind opens twice.
- In the background, the census and a primary's survey still read every block that has a logged version, and the first return of spare places in a file reads all its versions.
- A chunk takes its whole memory from its first block on.
- A checkpoint writes the summaries that changed. On a node of more than 1.5 GiB it also syncs them. What that costs at peak was not measured.

## A primary that is cut off

We had expected 0.25 GB for a rewind at 2 TiB. `bench/sparse.py --diverge-seconds 20`, with 1.45 GB of scattered pages, read **4,545 MB** of versions in 16.6 s.
Versions also go to the journal when 262,144 wait in memory. Only a checkpoint then stored their summaries and dropped the older digests, and a primary that is cut off ends none.
So every family had two digests. That overflow now confirms too, at the price of two syncs and up to 5.5 MB for each 2 GiB of written pages.
The same command then read **242 MB** for 1.48 GB of pages, and rejoined in 3.7 s. Each ran once.
