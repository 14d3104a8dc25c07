# Checkpoints and the shared disk

## Problem

At the baseline, `receipts` held 7,600 a second where 40,000 were asked for, and `ledger` at 7,000 a
second had a p99 of 213 ms with a median of 1 ms. `iostat` and the threads' wait channels put both on
the disk.

## Order of writes

The design wrote the oldest dirty page first. fio gave the disk 100,000 random writes a second (0.8
GB/s) but 2 to 4 GB/s in large ones, and uniform updates leave neighbours dirty together. So pages go
in file order. Oldest-first was ruled out by that arithmetic, not built.

The baseline ran whole checkpoints back to back, each over half the redo distance, so it wrote a busy
page twice per distance. A sweep that goes round the address space and records the oldest change still
owed eight times a round writes it once. It also hands log back in small steps, which the log can
recycle.

## The 300 ms stall

It came about once a checkpoint, and we blamed the sync. The likelier cause is the deletion that
follows: the file system
discards freed blocks at once, 16 to 18 ms for a 64 MiB segment, and five nodes each freed dozens.
Segments are now renamed and freed 4 MiB at a time. With that and the sweep, `ledger` at 40,000 a
second had a p99 of 4.4 ms.

## First touch of memory

On these virtual machines the first touch of a 2 MiB page takes about 6 ms, and a commit could pay it
while holding a hot row. Clearing pages was 22% of the primary's profile on `receipts`. A thread now
touches the cache a little ahead of its use.

## Bulk work in the disk's queue

While a node rejoined, the primary fell from 40,000 to 25,500 a second. The disk has one queue, and a
flush waited behind megabytes of page and log reads. Bulk transfers now go in 512 KiB pieces, two at a
time for each process. The one paired run (`receipts` at 15,000 a second through a backup and a rejoin)
held 14,100 with it and 7,600 without, but the slowdown below dominated both, and the rejoin was slower
with it under the higher load (5.1 s against 1.7 s). That is weak evidence.

## The wrong guess: that the disk was as fast as fio first said

Throughput kept collapsing to 500 MB/s in mid-run. We suspected unwritten extents and checkpoints.
Longer fio runs showed that it is the virtual disk (five jobs, 1 MiB direct writes, MB/s each 2 s):

| Overwriting 1 GB | 1,961 | 3,003 | 3,053 | 3,162 | | | |
|---|--:|--:|--:|--:|--:|--:|--:|
| Fresh blocks | 2,246 | 2,805 | 1,311 | 482 | 521 | 530 | 475 |

Five logs and an archive at 300 MB/s are 1.8 GB/s of mostly fresh blocks, so no tuning holds peak on
that disk. On a memory file system the same five nodes reach 55,000 to 58,000 a second.

That explanation was only half right, and the sweep has changed since: see [patches](patches.md).
