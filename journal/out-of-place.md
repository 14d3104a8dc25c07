# Pages written out of place

**Problem.** Where no leaf changes twice while it is cached, a payment costs the primary 4.5 reads and 4.7 writes, all at random.
There were two ways to be rid of the writes: put pages where they can go in runs, or keep their edits and write each page less often.
The second is the store of pending edits, which stayed. This is the first: 8175a2a, removed by a925a5a.

## Arithmetic

A collector that empties the emptiest zone finds a share *u* of it alive, where the store is filled to (*u* − 1) / ln *u*. Each page
is then written 1 / (1 − *u*) times.

| Room for garbage | *u* | Each page is written | KB a payment, with the collector's reads |
|---|--:|--:|--:|
| A third of the leaves | 0.55 | 2.2 times | 155 to 195 |
| A third of all files, if four fifths of them are receipts that stay in place | 0.09 | 1.1 times | 80 to 90 |

## Measured

`bench/scale_model.py` for over 30 s, on a machine of 8 cores; one run each. The prototype has zones of 2 MiB, keeps survivors apart from new pages,
and reads only the live pages of a zone, with gaps of up to three. It never stores its map, which flatters it. It was built on an evictor that
read 0.7 pages a payment too many ([why](eviction.md#what-went-wrong)), so take that, and 6 KB, off its primary.

| For a payment | Primary: reads | Writes | KB | Standby: transfers | KB |
|---|--:|--:|--:|--:|--:|
| 0.3.0 | 4.45 | 4.67 | 87 | 3.8 | 77 |
| Out of place, a third of the leaves | 5.43 | 0.66 | 185 | 3.5 | 111 |
| Out of place, a third of all files | 5.53 | 0.63 | 94 | 3.4 | 60 |
| Pending edits (c38b8f0) | 4.44 | 3.59 | 70 | 1.6 | 32 |

## Why it went

- **In transfers it won,** on the primary. Pending edits save writes only in proportion to their memory, and the model gives them 4 MiB.
- It keeps to the same bytes only where most of the data is cold and lends its share of the room. A ledger without receipts pays twice the bytes, and
  wears its disk so. At peak that is 7 GB a second.
- It does nothing for a standby, which must still read each page. So pending edits are needed anyway, and this would be a second structure beside the pages.
- What was not built is most of the work: a map of 1 GiB at 2 TB that survives a crash and any one file's going back in time; zones that are reused only once
  that map is synced; holes; and scans, whose neighbours no longer lie together. Mending a torn page would no longer be needed.

It is the thing to build if the primary's disk is short of transfers and not of bytes, and memory for edits cannot be had.

## Reads that only prove a new key absent

Three of a payment's five leaves are read only to be inserted into. The load was changed to show what it would be worth to avoid that. One node, one run each.

| For a payment | Model: reads | Writes | With receipts, an eighth cached: reads | Writes |
|---|--:|--:|--:|--:|
| Random keys of transfers | 4.48 | 3.81 | 2.81 | 0.86 |
| Keys in the order of time | 3.32 | 2.35 | 1.74 | 0.76 |
| That, and no entries: the bound for any scheme | 1.56 | 0.50 | | |

So a client that makes its keys in the order of time saves 31% of the transfers in either case, at no risk. A filter over a tree of recent keys could save that
for random keys, and at most as much again and a half for entries. It was not built. An insert's record names bytes of its leaf, so it needs the leaf whatever a filter
says; and its lock is the row's header there. It would take a second tree for each table, which every read consults and something merges, and a
filter whose false "absent" pays twice.
