# Inserting without reading

**Problem.** With rows sixteen times the cache, 0.6.0 makes 5.1 transfers for a payment. [The account](disk-account.md) gives two thirds of them to `entries` and `transfers`, which a payment only inserts into.
Those reads only make room for a key, and prove it absent.

**Decision.** A leaf that leaves its frame keeps a *stub* of about 130 bytes, from which the primary logs the usual physical edit and leaves it pending. No stored format changes.
Reads of those two tables by sessions fell from 2.4 a payment to **0.06.** With the primary merging in order, a payment takes **1.67 transfers and 24.3 KB.**

All figures are single runs on a crowded machine, at a half to a tenth of the rigs' sizes. Trust the counts. No rate was measured on a quiet disk, and nothing above 4 GB was run.

## Options

Simulated for 2 TB of rows with 128 GB, before anything was built.

| | Reads + writes; KB | Why not |
|---|--:|---|
| 0.6.0 | 3.6 + 1.3; 40 | |
| More pending edits, merged in file order | 3.8 + 0.1; 41 | It spares no read |
| A cache of the rows of `accounts` | 3.5 + 1.4; 40 | The same |
| A logged buffer tree with filters | 1.4 + 0.2; 22 | Every reader and lock meets two trees, and the format changes |
| **Stubs, and merging in file order** | **1.4 + 0.1; 22** | |

[Cold pages](cold-pages.md) had said that physical redo rules out blind insertions. That was wrong. An insertion writes a count, a slot and a cell, and both checksums of a page can be updated from the bytes that change.

## What a payment costs

`bench/rig.py rows --account` with 4 million accounts and 211 MiB, and `full-size --account` with 700,000 and 186 MiB at 8,000 a second. Only the primary's own transfers are counted.

| KB; transfers | Rows, 0.6.0 | Rows, now | Full size, 0.6.0 | A tenth of it, now |
|---|--:|--:|--:|--:|
| Sessions read `entries` and `transfers` | 19.7; 2.40 | **0.5; 0.06** | 7.5; 0.92 | **0.3; 0.03** |
| Their writes and merges | 8.1; 0.93 | 7.1; 0.06 | 2.9; 0.35 | 4.2; 0.02 |
| Sessions read `accounts` | 11.3; 1.38 | 12.2; 1.49 | 1.4; 0.18 | 3.3; 0.40 |
| Its writes and merges | 2.5; 0.29 | 2.7; 0.02 | 1.0; 0.12 | 0.9; 0.01 |
| All else, with the log and [collecting](collecting-kept-log.md) | 2.5; 0.11 | 1.8; 0.04 | 21.9; 0.24 | 12.8; 0.21 |
| **All** | 44.1; 5.11 | **24.3; 1.67** | 34.7; 1.81 | **21.4; 0.68** |

What is left is the balances, which must be read. The 0.06 are full leaves and false alarms of the filter, about equally by arithmetic.

## Each change by itself

Pages for a payment, with a million to 1.5 million accounts in memory-backed files.

| Change | Without | With |
|---|--:|--:|
| Stubs, before the primary merged in order; a sixteenth cached. Without: 0.6.0 in its rig | 3.8 reads + 1.2 writes | 1.9 + 1.6 |
| A lone insertion does not count as a use of its frame; a third cached | 0.37 + 0.44 | 0.27 + 0.39 |
| The stubs' memory follows the load; a sixty-fourth cached. The primary's KB; a standby's | 76; 49 | 67; 31 |

So stubs alone only trade reads for the merger's work, and they need [writing in order](writing-in-order.md).
At a thirty-second of 1.2 GB the primary moved 54 KB against 0.6.0's 53, but three quarters of its writes were merges in large transfers.

## Small memory

A standby first valued its stubs as a primary does, though they spare it nothing. At a thirty-second it moved 22 KB against 0.6.0's 14. Now they must promise six times what they cost.

Pages read and written for a payment, after a minute at 4,000 to 6,000 a second, with memory-backed files:

| Cache; rows | Node | 0.6.0 | Before | Now |
|---|---|--:|--:|--:|
| 19 MiB; 0.6 GB | Standby | 1.7 | 2.6 | **1.8** |
| | Primary | 6.5 | 6.8 | 6.8 |
| 18 MiB; 1 GB | Standby | 2.9 | | 3.1 |
| | Primary | 7.4 | | 7.9 |

With 34 MiB for 0.6 GB, a standby still keeps all its stubs. What it pays above is for the few that always stay, a sixteenth of the edits' memory.
Halving those saved it 3%, but the successor in the simulator's scenario then had too few. The primary's excess remains, and its transfers were not counted in these runs.

## Bulk loads

One node with 64 MiB, the three side by side. Seconds, from the best to the worst of three runs.

| | 0.6.0 | `leaf_stubs = "off"` | On |
|---|--:|--:|--:|
| 5 million rows in order | 5.3 to 5.5 | 5.2 to 5.7 | 4.3 to 5.5 |
| 3 million with an index of random keys | 5.8 to 6.4 | 5.5 to 6.0 | 4.9 to 5.6 |
| A million more in one statement | 3.2 to 3.4 | 3.1 to 3.5 | 3.3 to 3.7 |
| 50 statements of 10,000 more | 5.9 to 6.8 | 5.7 to 5.9 | **2.9 to 3.0** |
| 3 million with a random primary key, one run | 28.9 | 21.4 | **15.8** |

The prototype loaded 60% slower. Now a leaf that gets seven rows of a batch is read as before, and a full leaf gets no stub, so a load in order makes none.

## Choices

| Question | Chosen | Against |
|---|---|---|
| How is a stale stub kept from use? | Each use compares its position with the page's last pending edit, or its version | The prototype had every path that changes a page drop the stub, and an eviction give up if the page changed. One forgotten path would pay twice |
| May the page have an empty frame? | No | The prototype allowed it. Mending in place pins such a frame and fills it from a standby, which would have lost an insertion made meanwhile |
| Which trees? | None is named. A group of 32 pages that gets insertions keeps stubs | A standby does not know the tree of a page that it has not read. It does see that an edit changes the count |
| Short of memory? | Whole groups go without, by a hash | With uniform keys any order of eviction loses each stub before its use, and scattered stubs make merges sparse |
| How is a new row read back, as for a foreign key? | From the page's pending edits | A list in the session would need to hear of every later write and rollback |
| What does the filter hash? | The slots' digests, so that no cell is visited. Keys that count up get three bytes for each owner | Those *tails* were first chosen whenever they were smaller. For random keys in a dense range they then said "maybe" nearly always |
| How does a started node get stubs? | It reads a group for each four insertions that lack one | A pass at full speed would saturate a small disk for a table that gets few rows. The gain of this was not measured |

## What failed

- Zeroing the slot that an erasure leaves behind kept every leaf fit for a stub, but added nine bytes of log to each removed tombstone. Now the next insertion that has to read the leaf does it.
- A split that wiped the moved half left the room between the cells, where a stub cannot use it. Writing the half anew logs about as much: a payment's log stayed at 0.97 KB.
- The first scenario in the simulator expected lookups through stubs in a table that its own foreign key had kept in frames.

## Checks

`leaf_stubs = "checked"` frees a leaf's frame before each insertion, and compares the stub with the leaf before each use. That costs a read for each insertion, so it is only for tests and doubts.
Half of the simulator's seeds and a sixth of the torture run's use it. About 500 runs of the simulator and 280 s of torture found no difference. An hour of torture was not run.

A test failed for each of these, when it was taken out: the check of the position, the checksum, the pending edit, a standby's following, the body check, and making stubs after a start.

## Left

- Stubs take 9% of the primary's processor, most of it in cache misses. Reading ahead could warm a page's pending edits, and hand over the parent that it found.
- An election does not prefer a node that has stubs.
- Leaves of 0.6.0 are rewritten within a quarter of the log. On rows that it had loaded, 2.56 of a payment's 3 insertions went through stubs within seconds, for 4% more log.
  Leaves that it split at random keys all need rewriting, which at 2 TB and peak takes most of a day, by arithmetic. Only a small test has such leaves.
