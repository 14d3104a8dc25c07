# The tree's pages

Figures are from `bench/micro/txn_ledger.cpp` on a shared and busy 32-core virtual machine, unless they
say otherwise.

## No sibling links

Readers under replay cannot couple latches, and the first design answered with right links. But a link
does not help once the page it names has been merged away and reused, so nodes had to prove their identity
anyway. With that, and with each split in one record, a reader that is misled can simply start again at the
root. Dropping the links removed half-finished splits, a third page from every merge, and any need to hold
freed nodes back for readers. This was reasoned; the linked form was not built.

## Bytes moved are bytes logged

A sorted slot array would log half of itself on each random insertion, about 300 bytes in a leaf of
transfers (reasoned), on a transaction of 525. So a leaf's slots are unordered and carry a hash. Scans pay
by sorting each leaf: 14 to 20 million rows a second on random keys, against 18 to 27 million on keys that
were loaded in order.

Rows that change size were a wrong guess. We took compaction to be rare, until it showed in the profile of
a bulk update: a full leaf was compacted, and so logged, for nearly every row that grew. Log bytes an update,
on 100,000 rows:

| | Sizes wander by 0 to 4 bytes, at random | Every row grows by 26 bytes, in key order |
|---|---|---|
| Compact tightly; split only when full | 984 | 1,063 |
| **Share the spare room among the cells; keep the gap beside the next row; split when few more would fit** | 262 | 595 |

## Searching inner nodes

Binary search took 12.1% of the samples in a profile of `uniform`, waiting for cells that were not in the
processor's cache. Two bytes of each key in its slot, taken after the prefix that the fences share, brought
that to 4.3%.

## Data larger than the cache

Through SQL with a 64 MiB cache, deleting a million rows that had a 200 MB index on a random column took
236 s, one read and one write a row. Making the index's changes in key order took 11.8 s, and reading ahead
whenever a descent steps from a leaf to its neighbour 6.7 s. One run each.

## Large values

A value over 2 KiB takes whole pages, which are cleared and never read before they are written, and freed
from the reference alone. A new version shares the pages that would not differ, so changing one byte of
4 MiB logs under 16 KiB. Values of 2 to 8 KiB waste part of a page; packing them together would mean
reading a page in order to write one.
