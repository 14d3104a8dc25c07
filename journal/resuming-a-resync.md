# A resync that resumes, and sends no empty pages

## Problem

A clone of 2 TB takes hours, and any change of primary or crash sent it back to page 0. On a sparse shard of 64 GiB, a switchover at
80% made the node read 1.84 times its data. Pages that were in place were not sent again, but both sides read and hashed them.
A clone also received every vacant page whole, only to punch a hole for it.

## Empty pages

| Option | Verdict |
|---|---|
| Leave out all free pages, as a backup does | No. Nodes would differ in them, which breaks I1 and `compare`. A restore may only because its nodes never mix with earlier ones |
| Answer from the source's page versions, without reading | No. It takes both the zeros and the version to make a vacant page, so a stale version could pass for one. Reading a hole costs no disk |
| **Read as before, and send the position alone** | Chosen: 16 bytes in place of 8,192. The receiver builds the same page. A handshake feature selects it, so 0.4.0 is asked in the old way |

After a `DROP` of 1.5 GB, a clone copies 17 MB. Both ends still spend processor time on each empty page.

A clone used to take disk space for all pages first. Now its files grow at most 64 MiB ahead of the copy. Growing them sparsely would have left pages that were never written without
the space that a checkpoint counts on. The price is that a disk which is too small shows only when the copy fills it.

## Resuming

The pages before some number are done. What else must be true to trust them later?

| Option | Verdict |
|---|---|
| Keep the number in memory | Covers a switchover, but no crash |
| Keep it in a file of its own | That file could outlive its resync, or go back to an earlier one. The control file is kept twice, and changes atomically with the node's condition |
| On resuming, copy again what changed since | Needs no old log. But under a ledger's load most pages of the busy tables change within hours, and a source with inexact versions names them all. Not built |
| **Keep the first attempt's replay start, and the log from there** | Chosen. An uninterrupted resync keeps that log anyway |

The mark is stored every two seconds, and not every so many pages: each costs a barrier among the eight copiers and about ten
syncs, which would dominate a small resync. There is no last mark on failure, since the primary that must confirm the history
is what has just gone.

Three things were not obvious:

- A crashed clone would have dropped its log, because the other members had moved past its end, and with it the mark. The plan now keeps
  the log while the primary can continue it.
- A sound node may serve between two attempts. Replay can then take a page back to before the mark's replay start. So the mark goes
  whenever anything else opens the page files. A sound node that starts with a mark takes it for the request, and resumes before it serves. That needs no new field.
- The rest of an interrupted clone's files are zeros, but count as its own. Comparing them would make the source read each page
  twice, so a batch of nothing but zeros is copied unseen.

With the switchover at 80%, the node now reads 1.02 times its data.

## Checks

A clone of a sparse 48 GiB under payments was killed three times, and met two switchovers and a failover. It resumed all six times, was made to lead, and
`compare` found four equal nodes. The simulation's shards are smaller than one batch, so as built it never stores a mark. With batches of 8 pages and a
mark after each, 400 seeds passed, with 41 resumed resyncs among them.

Two first runs of that clone ended with pages that differed. The fault was the set-up's: a sparse shard's holes are not in its log, and the
new node had replayed that short log in place of cloning.
