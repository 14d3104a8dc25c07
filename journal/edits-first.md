# Edits first, and a leap after any absence

## Problem

[Serving first](serve-first.md) filled the gap by pages alone. At 2 TB a payment logs 8.5 KB, of which 1.1 KB are edits, and changes about three cold pages beside its receipt.
So the pages are four times the log, and twenty times without receipts. They are random reads on a source whose disk is the shard's limit. A node therefore did not leap after more than about 90 s away, and one that had kept running never did.

## Options

By arithmetic, for 60 s away at 40,000 payments a second on 2 TB, where nearly every receipt is still alive:

| The gap is filled by | Over the link, GB | The source reads | The node reads; writes, GB | Verdict |
|---|--:|---|--:|---|
| Pages | 77 | 9.6 million pages | 0; 77 | Kept, for what is left and for small data |
| Pages that the node rebuilds from its own and the thinned log | 22 | 20 GB in order, and 2.4 million values | 57; 77 | Not built. It only moves the random reads to the node |
| The whole log, made pending | 20 | 20 GB in order | 0; 20 | Not built. Values cannot wait in memory, and dead ones would be stored |
| **The thinned log, made pending; then the values** | 22 | 20 GB in order, and 2.4 million values | 0; 22 | Chosen |

The live values must cross the link in any design. So where the link is the limit and receipts live long, no node is whole in a third of the time that replay takes.

Edits cannot be the one way. Readers need copies until all edits have come. So do cleared pages, pages whose edits find no memory, and everything after a crash.

## The argument

*F* and *L* are as in [the first argument](serve-first.md#the-argument).

1. A node that had never leapt would hold, for a page that is not in memory: its files, its patches, its edits from *F* to *L*, and the later ones, in that order. The fill builds just that list. So the usual rules hold, for a page that the node's last crash tore too.
2. That needs files and patches as the leap left them. A page of the gap is never loaded, and so never written or shelved. But an earlier cache may have stored copies, or spilled later edits. So only the first cache after the leap of a whole node takes edits.
3. No page leaves the gap before the whole stretch has come. The slices must join, and each record is verified under the history that the node follows. A page has all its edits or none.
4. The list is built, and the page leaves the gap, under the latch under which every load ends. A copy that comes at the same time is past all those edits, and passes them over.
5. After a crash every page is in doubt again, and the source lists each one that got edits. Its copy overrules them. The node is whole only after a spill has stored them.

| It meets | What happens |
|---|---|
| The others delete the skipped log, since the node now reports *L* | The source grants a lease before the node streams. That lapses after 20 s without a request |
| A lost source, a failover, damaged log | Nothing has changed yet, and the pages are copied |
| A rollback into the gap | The patches reach past its fork, so the rewind copies their pages |
| Too little memory | The edits take it from the frames, up to three quarters of what pending edits may have. If it runs out in the first half of the log, the node gives up. Later, only the pages that then get an edit are copied |

## Measured

Single runs of `bench/rejoin.py` and `bench/sparse.py` on 32 cores, with three nodes. Up to four shards ran side by side.

| The old primary | Payments a second | Serves, s | Whole, s |
|---|--:|--:|--:|
| 60 s away, in memory; 12.4 GiB of log skipped, and 3.9 GiB of pages copied | 25,000 | 1.23 | 5.3 |
| With 1.1 GB of diverged pages, on its disk | 20,000 | 1.6 | 5.3 |
| On a sparse 2 TiB, on the disk; it rewinds 43,000 pages, and skips 211 MiB | None | 1.2 | 2.1 |

Five minutes away, and 0.6.0 after 60 s, were **not measured**: together those runs took all memory.

The two fills, with 4 million accounts in memory, 3 GiB of cache, 15 s away, and 40,000 payments a second without receipts. The node skips 1 GiB of log, which changes 3.3 GiB of pages.

| | Pages copied, MiB | Serves, s | Whole, s | Its readers' p99, ms | Payers' p99, ms |
|---|--:|--:|--:|--:|--:|
| By edits | 622 | 0.22 | 5.4 | 90 | 5.7 |
| By pages | 3,384 | 0.29 | 2.5 | 8 | 7.4 |
| 0.6.0, by replay | 0 | 1.4 | 1.7 | 1.4 | 6.7 |

**So the edits lost there, and both fills are whole later than replay.** The node sorted 280 MiB of log a second, and a source in memory sent 2.4 GiB of pages. The node now gives the edits up unless the pages are eight times as many bytes. On a crowded machine it did so in that same case, after 2.8 s of a rejoin of 10 s. It was not timed on a quiet one.

With pages of nine times the log, on a crowded machine, the edits left 88 MiB to copy in place of 2,450. The node was whole after 3.0 s in place of 3.3, and the payers' p99 was 9 ms in place of 19.
At 2 TB the pages are twenty times the edits, and come from a busy disk over a link. The gain there is arithmetic only.

## Wrong guesses

- **Nothing else would copy those pages meanwhile.** The first run spared 470 of 2,477 MiB, and was whole later than by pages. The warmer loads each page that replay changes, and so fetched them from the primary. It now leaves the gap alone.
- **A byte of edits costs what two of a page do.** It costs eight. Four threads each decode all edits, and each edit is stored twice. Why that is three times slower than replay was not found.
- **Diverged pages would have to join the gap.** With 1 GB of them the node serves in 1.6 s as it is, and in memory it took 0.96 s. It would need a durable list or a version that says "void", and would remove nothing:
  a rollback, and a node that may not leap, still copy first. Not built.

## Other choices

- **No deadline decides a leap.** Only room does: after a long absence, the primary's pages less what the node has in place.
- **A running node closes its cache to leap.** A gap that opens under readers and loaded frames would be a second mechanism. It loses its sessions, so it leaps only from 512 MiB on.
- **A node with a gap whose replay stands still leaps again,** if the log that it owes does not fit on its disk.
- **The source lists changed pages without reading versions.** If its cache has been open since *F*, every later version is in memory. It read 4 GB at 2 TiB. A source that has restarted since still does, while the node serves.

## Not done

- After a crash, or a failover during the fill, the gap is filled by pages alone.
- One member sends all the edits, and they must fit in the cache.
- No node leaps past log that another stopped member lacks.
