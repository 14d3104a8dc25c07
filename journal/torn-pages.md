# Torn pages

## Problem

A crash can leave an 8 KiB page half written. The two usual defences both write each page twice: a
double-write area, or an image of the page in the log. Five nodes share one disk in the drill, and
fio gave that disk 2 to 4 GB/s, of which the logs and the archive need 1.8 at peak. There was no room
for a second copy.

## Options

All three ran `ledger` at 40,000 a second for 10 s on five nodes, 4 million accounts, with
`redo_time=5s` so that checkpoints were busy. One run each, on a quiet 32-core machine.

| Defence | Log | Disk writes, all nodes | p50 | p99 | Commit |
|---|--:|--:|--:|--:|---|
| None needed: physical redo (chosen) | 20 MB/s | 763 MB/s | 1.8 ms | 4.9 ms | |
| Double-write area | 19 MB/s | 1,740 MB/s | 2.3 ms | 6.3 ms | `8798b62` |
| Page image at a clean page's first change | 158 MB/s | 1,419 MB/s | 42.7 ms | 699 ms | `33b517c` |

The double-write commit has only the writing half, which is what costs. With page images the shard
fell short of the rate.

## Why physical redo

If a record only ever overwrites bytes, replaying every record since the redo pointer turns any
mixture of a page's versions into the newest. So the defence is free, and there are no redo routines
at all: trees and transactions call `Change::write`, and replay is `memcpy`.

The catch is telling a mended page from a damaged one. Each edit therefore carries the page's
resulting checksum. A CRC without its inversions is linear, so the primary updates it at the cost of
the changed bytes. That bought a second thing: a standby checks every record against the primary.

## Costs

- Bytes moved are bytes logged, which shaped the tree and the row versions (`tree-layout.md`,
  `row-versions.md`). A ledger transfer logs about 525 bytes.
- The log says nothing about rows, so `tideline discarded` needs a summary in each commit record.
- A sector that an interrupted write garbles is damage, and costs a resync. A double-write area would
  survive it.

## What failed

A test that tears every sector and crashes again in mid-mend found a false report of damage: a torn
page was evicted, its mending edit was then deferred, and it stayed on the list of torn pages.

We also trusted the linear checksum too far. Values that end in their own CRC32C, as catalog rows do,
all add the same to a page's CRC32C, so a page torn across such a value passed as whole. The torture run
hit that once in almost four hours. Stored pages now carry a CRC-64 as well.

## One address space

The first design had a file for each tree, with logged creation and removal. All pages now share one
address space, and dropping a table returns extents to logged pages. This was reasoned, not measured:
it removes file operations from replay, backup and rewind altogether. The price is that page files
never shrink.
