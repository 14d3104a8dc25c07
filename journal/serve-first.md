# Serve first

## Problem

A diverged primary that returned after 10 s at 40,000 payments a second served again after 19 to 21 s on its disk, and after 6 to 13 s in memory. It had to take in 3.5 GB of missed log, replay its own,
and gain on 340 MB a second of new log. [No faster intake](rejoin-pipeline.md) brings that to one second, and the time grows with the absence.

## Options

| Option | Verdict |
|---|---|
| Take the missed log from outside the sync set, beside the replay of the node's own | Not built. It saves a quarter at best, and a leap replays neither |
| Edits first, values later | Not built. Leaving out the receipts had gained 2.2 times, which is still seconds, and grows with the absence |
| A second cache without files, that serves while the node catches up as before | Reasoned only. Nothing stored would change, but the node would be whole no sooner, and its sessions would have to move to the other cache |
| Absent pages, as in a restore on demand | Reasoned only. An absent page has no version and an origin that never changes. Here pages have old versions and patches that are still needed, and a peer's pages move on. Each miss would also wait for a sync and for the control file |
| A mark in the control file's reason, as for an unfinished rewind | Reasoned only. It needs no new format, but mending a page or following a rollback would overwrite it, and so need a resync |
| **Leap, and copy the changed pages through the cache** | Chosen. It is the catch-up by pages in another order: the log restarts first, and the copy runs while the node serves |

## The argument

Let *F* be the redo pointer before the leap, and *L* the new start of the log. The control file names *F* before the log restarts. Let *C* be the position at which the cache is consistent when it opens: at or past *L*, and past every page on disk.

**No mixed state is served.**

1. A page that has not changed since *F* is its files and patches, as before. Edits since *L* are pending, as for any page that is not in memory.
2. Any other page is in the gap until a whole version of it is in a dirty frame, or is logged. Until the list has come, that holds for every page. `BasePages` is the one way to the files, and refuses those.
3. The source has applied *C*, under this node's history, so its copy holds all changes up to *C*. The page has not been written here since the cache opened, so all its later edits are pending. Copy and edits together lack nothing that replay has passed.
4. The copy may be ahead of replay. `pin()` gives it to a reader only once replay has passed it. Readers thus see what they see on any standby: states of the primary, in order.
5. Only saved pages leave a node (I8), and a source lasts as long as one stream. So a copy is valid under every later primary, unless history is given up. A node whose cache holds a copy past such a fork closes it.

The first design made the copy wait for replay before it entered the cache, so that nothing else needed to know. But replay waits for the merger when pending edits fill their memory, and the merger needs copies.

**A crash loses nothing that is needed.** Every opening asks for the list anew, from *F*, of a source that has applied *C*. The writer raises the ceiling or the consistency point before it stores a copy, so the list names every changed page that this node may have torn.
A page that was copied while in doubt, and had not changed, is the same as its files and patches, which still mend it. That is why taking a copy forgets no edit.

**Whole means that the log alone mends every page again.** A copied page may have edits from before *F* in the patches. Applied to a torn page they would undo changes of the gap, which no log repeats.
So the gap closes only after the copies are synced, and a spill has recorded that those edits are gone.

**No saved write is lost (I9, I12).** *L* is no later than what every other member has. The node's log has no hole, so it may save writes, and a winner may fetch from it. It drops only log that is archived, and that all others have.
The archive trails by a second or two, which at peak would be half a GB more to replay before serving. So *L* may be past it, and the node is whole, and may lead, only once the archive has reached *L*.

| It meets | What happens |
|---|---|
| A second failover | It reports that it is not sound, and never claims. It can follow, so the winner need not start alone. The fill goes on from the new primary, with the pages that both have listed |
| The loss of a source | The source is the primary. Without one, reads of the gap wait, and then fail |
| All other nodes down | It waits for them. If all their disks are lost, the shard is restored from the repository, although this node's older pages could have spared some of that work. So it leaps only beside a primary and a whole standby |
| A rollback | It cannot prepare one. It follows by the usual rewind: versions name the copies that are past the target, a read of its pages finds those whose versions a crash lost, and the gap stays. A target before *F* leaves no true gap, and the list is then merely too long |
| An accepted loss before *L* | Its consistency point is past the fork, so it resyncs, as after a catch-up by pages |
| A full disk | The fill waits above the reserve, and a miss fails below half of it. No copy enters a frame that could not be written |
| A backup, `compare`, a peer's repair | They wait up to 10 s for the gap to close, and then fail. Repairs pass the node over |
| Slots and the past | They read the log from its start and the archive before that, as after a catch-up by pages |
| A damaged page | It is mended by a rewind, and the gap stays |
| Peers of 0.6.0 | No node leaps below level 0.7, or before its pages are vetted. 0.6.0 refuses the control file |

## Measured

`bench/rejoin.py` on a quiet machine with 32 cores: five nodes, 2 million accounts, 40,000 payments a second, 10 s away. Eight readers ask the returning node for 2,000 cold accounts a second, and check each.
Their latency counts from when a read was due. 0.6.0 was not run in turn: its figures are [the baseline's](baseline-0.6.0.md), of 19 to 21 s on the disk and 6 to 13 s in memory.

| Pages come from | The node | First answers, s | Whole, s | Its readers' p99, ms | Payers' p99: before; during, ms |
|---|---|--:|--:|--:|--:|
| Standbys, confirmed by the primary | In memory | 0.94; 0.97 | 13.4; 10.9 | 3,526; 2,237 | 6.5; 116 and 6.5; 31 |
| The same | On the disk | 0.37 | 34.5 | 10,730 | 2,660; 43 |
| **The primary** | In memory | 0.64; 1.13 | 5.4; 5.5 | 48; 111 | 10; 136 and 25; 95 |
| The same | On the disk | 0.84 | 18.4 | 2,670 | 9; 75 |
| The same, with no sync for each batch | On the disk | 0.30 | 12.7 | 31 | 11; 108 |

A standby's usual p99 was 4 to 5 ms in the first two rows, and 9 to 19 ms in the others, which ran on a busier host. The payers kept their rate, and every read was right. In the second row they had a backlog from when that node led.
Books and pages were checked afterwards, and agreed, except in the last two rows, which left that out. The step to the third row also put the collector of kept log off, and raised the urgency of the values' writes.

**So the node answers in about a second, but its readers and the payers miss twice their usual p99, and it is whole little sooner than before.** The fill is not paced, and the primary sends all of it.

The last row is the commit "Try filling a gap without a sync for each batch", which is reverted. A crash has the fill's pages copied again, so they may tear. But a page that was listed only for want of an exact version
might not be listed again, and no simulation has run with it.

## Wrong guesses

- **Standbys would spare the primary.** A repair takes pages from standbys, and the primary confirms them by digests. For that it reads the whole range from its files, so it did more work than sending them.
  Stopwatches on a small shard gave the digests 15 of the fill's 22 thread-seconds, and each miss took three round trips. Scattered pages, as at 2 TB, came from the primary anyway. Now all do.
- **Listing the discarded rows could come first.** It reads the old log from the redo pointer, and took 3.5 s. It now keeps those files open through the restart.

## Not done

- Filling the gap by pages alone moved four times the log at 2 TB, and a node leapt neither after a long absence nor if it had kept running. [Edits first](edits-first.md) mends those.
- Diverged pages are still copied before the node serves.
- A crash starts the copy again.
