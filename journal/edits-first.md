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

Single runs on a machine with three times as much work as cores, so trust the bytes and not the times. Three nodes in memory, 3 million accounts in 1.5 GiB of cache, 12,000 payments a second without receipts, 15 s away, with `bench/rejoin.py`.
In the first round of a run, the node's own log still holds the end of the load.

| Round | The gap is filled by | Skipped log, MiB | Pages listed; copied, MiB | Serves; whole, s |
|---|---|--:|--:|--:|
| First | Edits | 857 | 2,480; 1,228 | 0.48; 5.8 |
| Second | Pages | 277 | 2,432; 2,450 | 0.24; 3.3 |

A source in memory on the same machine sends pages at 1 GB a second, which no source on a busy disk would.

On a sparse shard of 64 GiB whose old primary missed 142 MiB of small updates, the edits left 2 of 158 MiB to copy. It served after 0.8 s, and was whole after 1.8 s.
Before these changes, a rewind of 171 MB on a sparse 2 TiB served after 2.2 s, without load.

## Wrong guesses

- **Nothing else would copy those pages meanwhile.** The first run spared 470 of 2,477 MiB, and was whole later than by pages. The warmer loads each page that replay changes, and so fetched them from the primary. It now leaves the gap alone.
- **A byte of log costs what a byte of a page does.** Sorting 259 MiB of row edits took 1.5 core-seconds, much as replay would. So the pages must be twice the log.
- **Diverged pages would have to join the gap.** With 1.0 GB of them the node served after 0.96 s, in memory and under 15,000 payments a second. It would need a durable list or a version that says "void", and would remove nothing:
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
