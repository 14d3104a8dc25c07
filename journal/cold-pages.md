# Fewer transfers for a cold payment

**Problem.** With data five times the cache, a payment cost the primary 2.2 reads and 2.3 writes at random. The test disk gave
about 60,000 transfers a second, so the rate stuck at 13,000 with five of eight cores idle. No tuning of queues could change that.

## What each step gave

One node on eight cores of a busy machine, a million accounts in 512 MiB, 256 clients with eight payments in a round trip. One run
each. The counts are the whole disk's, the archive's writes included.

| | A second | Reads for each | Writes for each |
|---|--:|--:|--:|
| Light tasks alone (b5b4467) | 13,000 | 2.19 | 2.34 |
| Shelving, and receipts leave the cache first | 21,500 | 1.66 | 1.11 |
| Receipts written in runs, and entries' leaves read ahead (0b7b969) | 25,100 | 1.65 | 0.76 |

Alternated with 0.2.1 on an idle machine, with three nodes on its disk and one payment in a round trip (531e659), the whole disk's
writes for each payment fell from 1.2 to 0.15 without a receipt, and from 3.7 to 1.5 with one. Reads did not fall there: 1.6 and 2.2
before, 1.7 and 2.1 after. A checkpoint now reads the shelved pages that it writes, which probably eats what the cleaner cache saves.

**Shelving.** Standbys already kept edits for absent pages, and frames already knew their changed 64-byte blocks. So the evictor turns
those blocks into such an edit and drops the page. The cost is in the argument: edits used to move one way, from chain to frame to file,
and every search leaned on that. Looking twice is not enough, since a page can bounce. A lock around the search would stop eviction for
as long as a scan of all frames takes. The search now listens for pages that are shelved meanwhile.

**Only among neighbours.** A shelved page must be read again to be written. Where each page is touched once between checkpoints, as at
2 TB, that would turn one transfer into two. So a page is shelved only if two of its seven neighbours also await a write, and a
checkpoint patches or writes whole runs of 32. **This means that the gain belongs to tables of a few GB. At 2 TB a cold payment still
costs a write for each leaf,** unless the redo distance and the room for patches grow with the data. That was reasoned, not run.

**Receipts in runs.** A replaced receipt left a gap, and the next took it: one random write each. Sweeping through the gaps in order
trades space for runs. With uniform replacement:

| Space over the live data | Gaps where the sweep is | Writes for each receipt |
|---|--:|--:|
| None | 0 | 1 |
| **A quarter** | 37% | 0.63 |
| A half | 58% | 0.42 |
| As much again | 80% | 0.20 |

Only the second was built. A quarter is what a B-tree wastes anyway. A short run flatters it, since the first quarter is all new extents.
A ledger that only appends receipts gets whole runs either way.

## What is left

Four or five leaves of a payment are cold, and an insert must read its leaf to check the key. Splits leave those leaves half full, which
is why a cache about as large as the freshly loaded tables still misses 1.5 times. Physical redo seemed to rule out blind inserts, but [it does not](leaf-stubs.md).

## Wrong guesses

- We meant to stop reading the old receipt. The planner already did not.
- Gaps in a read first went into one shared buffer. A file system that verifies what it reads would have seen other reads' bytes there.
- Two tests assumed that a writer in a tiny cache must block, or must put unsaved pages on the disk. With shelving it does neither, which
  also makes rewinds rarer. They now use changes too large to shelve.
