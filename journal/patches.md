# Patches: checkpoints that do not write whole pages

Since 0.4.0 patches are the files of [one store of pending edits](pending-edits.md).

Figures are single runs of the drill with five nodes on one 32-core virtual machine, while other work took 0 to 20 of
its cores. Its disk changes from minute to minute, so trust the byte counts more than the rates.

## Problem

`receipts` at 40,000 a second wrote 3.3 GB/s: 1.5 of logs, 0.3 of archive, and 1.5 of pages. A payment changes some 40
bytes in each of two accounts and adds a transfer, so within the redo distance of 7 s nearly every page of those tables
was dirty. Three fifths of the page writes carried a fifteenth of the log.

## What the disk is

We had blamed fresh blocks. `fio`, five jobs of 1 MiB direct writes, in MB/s for each 2 s:

| | | | | | | | | | |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 50 GB, fresh | 3,134 | 3,324 | 3,440 | 3,197 | 630 | 641 | 643 | 640 | 624 |
| The same 50 GB again | 2,591 | 2,896 | 3,200 | 1,208 | 742 | 1,046 | 251 | 662 | 637 |
| 10 GB, over and over, straight after | 927 | 1,069 | 1,041 | 1,139 | 1,945 | 3,914 | 3,757 | 3,503 | 3,682 |

So overwriting is just as slow. The disk behaves like a write-back cache of about 25 GB in front of 630 MB/s, and what
counts is how many distinct blocks are in use. Five nodes' logs and page files were 25 GB, and every drill slowed down
as its folder passed that size. Other machines of the kind have a smaller cache, or share it.

## Options

| Option | Outcome |
|---|---|
| A longer redo distance | Fewer bytes, but a slower rejoin, and 5 GB more in that cache for each GiB. Reasoned only |
| A shorter one, 1 GiB | No gain: top rate 32,700 against 34,200. The one writing thread could not keep it, and the log stayed at 2.7 GB |
| A second log for small edits, with a redo pointer of its own | Append-only, but a torn page would take small edits without the large ones between them. Not built |
| Logging the changed bytes again on the primary | Shipped four times and archived. Not built |
| Storing the changed blocks at each checkpoint (chosen) | Below. Whole pages are `45dc2b4`, or `patch_bytes = 0` |

A patch is encoded as a log edit, so recovery, deferral and the mending of torn pages needed no new code. The price is a
structure beside the pages, which is just what the design warns of. It is kept out of harm's way by never leaving the
node: backups and copies read pages through the cache, where patches are ordinary deferred edits.

| `receipts`, 256 clients | Whole pages | Patches |
|---|--:|--:|
| Written for each payment, all nodes | 83 KB | 60 KB |
| Top rate in the best 2 s, before the disk's cache filled | 61,200 | 72,400 |
| Written at 4,000 a second, in MB/s | 611 | 463 |
| p99 and p99.9 there, ms | 2.1, 7.8 | 1.7, 2.8 |
| Log of its own that a rejoining node replays there | 1,083 MiB | 369 MiB, and the patches |

The last row comes from spending the gain on a `redo_time` of 10 s, not 30.

## Wrong guesses

- **That this would hold peak with the archive on the same disk.** It does not. The archive adds 300 MB/s of new blocks,
  and while a node is away four others keep its log. With the repository on another device the shard held peak on the
  disk, and reached 58,600 and 66,900 a second.
- **That only pages in memory need patches.** With 20 million accounts in 1 GiB, checkpoints three times as often made
  standbys read and write each cold page three times as often. Storing their deferred edits as patches undid that:

  | `ledger` at 15,000 a second | Whole pages, 30 s | Patches in memory only, 10 s | Deferred edits too |
  |---|--:|--:|--:|
  | Top rate | 35,000 | 25,700 | 33,100 |
  | p50 and p99, ms | 1.9, 5.0 | 4.4, 8.5 | 1.2, 9.4 |
  | Rate in a backup | 15,000 | 12,500 | 15,000 |
  | Rejoin, s | 0.83 | 0.64 | 0.59 |

- **That a step should take an eighth of the dirty pages in file order.** Receipts cannot be patched and lie together, so
  three steps of eight did nearly all the writing: 2.0 GB/s, then 3.2. Each step now takes every eighth stripe of 1 MiB.
  The disk then saw a steady 2.4 GB/s, and p99 at peak was 4.4 ms, against 20 in the run before.
- **That a shorter redo would shorten the rejoin by itself.** Reading the patches on one thread took 0.2 to 0.35 s, and
  replay's threads waited for the address space's lock, which `MADV_POPULATE_WRITE` held while the cache was touched. With
  both mended, `ledger` at 40,000 a second rejoined in 0.5 to 0.7 s, against 1.7 and 2.1.

## Bugs on the way

- A page's last change can lie before the redo pointer. Deferred edits count positions from the start of their chain, so
  such a patch came back at the redo pointer's position. `compare` caught it in the drill, before the first commit.
- Replay rebuilds a page from a record that clears it, and may write a version older than the page's patch expects. A
  checksum would nearly always notice, but [we have seen one fail to](bugs/torture.md). Found by reasoning; hence the rule
  that inherited patches go all at once.
- `compare` took a torn page for damage though a patch would mend it. The [torture run](bugs/torture.md) found that.
