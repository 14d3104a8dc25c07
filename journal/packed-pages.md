# Compressed pages beneath the frames

**Problem.** On the disk rig a payment read 1.9 leaves, 15.6 KB. That alone was over the target of 1.6 transfers.

All figures are from one node on four cores of a crowded EPYC, with the rig's ledger and cache scaled down together. Trust the counts; times swing by a fifth.

## Where the memory went

Half a million accounts after 330,000 payments, in 256 MiB. Pending edits took about 38 MiB once pages were packed, bookkeeping 7, and version pages and inner nodes about 2.
Receipts raised the reads from 1.9 to 2.1. The rest was leaves:

| Leaves of | MiB | Fill | LZ4: bytes; µs to pack, unpack | zstd 1 |
|---|--:|--:|--:|--:|
| `accounts` | 106 | 95% | 2,274; 3.6, 0.8 | 1,528; 13, 5.6 |
| `transfers` | 150 | 60% | 2,418; 3.8, 1.0 | 1,950; 13, 5.9 |
| `entries` | 171 | 58% | 2,297; 3.8, 1.1 | 1,545; 14, 6.9 |
| `accounts` with random holders | 106 | 95% | 6,881; 8.3, 0.9 | 5,445; 39, 10 |

## Options

† marks arithmetic.

| Option | Those 427 MiB become | |
|---|--:|---|
| **LZ4 copies beneath the frames** | 139 | Built. No stored format changes |
| zstd | 95† | Unpacking costs as much as a read in a batch |
| Sharing with a neighbour before a split, for 80% fill | 340† | Leaves about 1.4 reads†, and a split must read a neighbour. Not built. Unlike packing, it shrinks the files |
| Prefixes of keys, shorter headers | | 0.4.0 could not read those pages |
| Better replacement | 427 | Most misses are of uniform keys, where no policy helps |
| Less memory for edits; unwritten version pages | 427 | At most a fifth more frames†, for many more writes; under 1 MiB |

## What it gave

A million accounts in 512 MiB, on a disk, without receipts, at 25,000 a second. Three alternations where there are three times.

| For a payment | Reads | Unpacked | Writes | µs |
|---|--:|--:|--:|--:|
| Before | 1.80 | | 0.18 to 0.25 | 64, 64, 71 |
| Packed pages | 0.00 | 3.10 | 0.36 | 68, 76, 77 |
| And overlapped trips to memory | 0.00 | 3.10 | 0.36 | 68, 68, 63 |
| The same with random holders | 0.94 | 2.24 | 0.42 | 81 |
| In tmpfs: before; after | 1.82; 0.00 | 3.11 | 0.25; 0.36 | 76; 83 |
| With receipts, 900,000 accounts in 460 MiB, in tmpfs | 0.00 | 3.15 | 0.37 | |
| 600,000 accounts in 16 MiB, like 2 TB: before; after | 4.19; 4.18 | 0 | 2.62; 2.62 | 204; 197 |

**It spares the disk, and not the processor.** Fewer frames mean 3.1 loads for 1.8, and each still frees a frame, checks the page and applies its edits.
More shelving also makes chains of edits reach their limit sooner, hence the writes.

**Half of the gain is owed to this load's holders,** which repeat one text five times. The other half is the empty part of split leaves, and small numbers in wide columns, which most ledgers have.
The gain also fades as the ledger grows: here the packed leaves only just fit.

Other ledgers, with 200,000 accounts in 64 MiB, got no share, and the same reads. µs a transaction, before and after, one run each:
`wallets` 170, 172; `cards` 162, 163; `journals` 109, 99; `uniform` 56, 59.

## Choices within it

- **A copy is of the page as the files have it.** So eviction compresses nothing, and the page's version tells a stale copy.
- **Chunks of 256 bytes in one mapping,** which lose about 7%. With the heap, what one thread frees would stay in its arena, outside `cache_size`.
- **The share comes from a sample of reuse distances.** Climbing by small steps would not start: a small share holds only pages that are in frames too, and shows no gain.
- **Frames keep 128 MiB, or half of a smaller cache.** With a floor of 32 MiB, random holders needed only 0.26 reads in 256 MiB. But the number of writers that a node admits goes by its frames.

## Wrong guesses

- We took a read for 16 µs and unpacking for 2, and expected to save processor time. In a batch, the kernel's part of a read is about 6, and much of the rest is common to both.
  The first version was slower than reading. Following each page's chain of edits was 8% of the node, one miss of the processor's cache after another. Following sixteen chains side by side made that 3%.
- Reads are timed so that very quick files get no share. tmpfs still got one on this machine, where its reads waited for other threads.

## Left to try

Copies that include the page's edits, a limit on chains that rises when their pages are packed, and admitting by size, so that a page of 7 KB does not push out three of 2.
