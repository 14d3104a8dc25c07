# A page that was lost with all its notes was built on

**Found by** the outside check of storage. A disk lost a page's write and both copies of its note, or the `position*` files were deleted. The primary added to the old
balance, and the standbys took that edit without a word.

**Cause.** Nothing outside those files said how far they had come. A sector that does not match its seal is also what a crash leaves, so that could not be refused.

**Fix.** The control file keeps a *floor* for each 8,192 notes: the sum of their positions after a sync. Notes only rise, so no crash leaves less. A rewind lowers notes, and takes their
floor away before it stores them. Notes that are read below their floor make the node `unusable`, and a resync makes them anew.

**Tests.** `LostVersions.*`, `tests/cluster/test_lost_versions.py`.

**Cost.** The control file is version 4, and up to 32 KiB larger. A checkpoint that wrote pages updates it once more. Past 128 GiB, chunks of notes share floors and are read together, 16 at 2 TB.
A node whose notes were all deleted needs a resync though its pages may be sound, and a single node a restore.

**Considered.**

- *Each edit names the version that it was made to.* It would fit 0.3.0's log, as runs of no bytes, whose offsets carry 13 bits each. But a standby replays only what is saved, and most edits
  only when their page is read. So it would object after the client had its answer, and all standbys would stop while the faulty primary went on. It catches no stale read, and nothing on a single node.
- *A count in each seal,* or *a checksum of the notes in the control file.* Neither tells a newer state, as after a crash, from an older one, unless every sync is announced first; and then a crash leaves no check at all.

**Left open by that fix** (notes are now called page versions; [the last section](#digests-in-place-of-floors) closes the second case):

- A loss under 0.3.0. Its folder is then byte for byte that of a node which never made the write, with a later redo pointer, and the log that would tell may be gone. Only another copy of the page
  shows it, which is what `compare` and the background check read.
- A crash came between a later sync of the same chunk and its floor, and those later notes make up for the lost one. Any sum between the two floors is one that this crash can leave, so no bound
  tells them apart. It would take a list of the changed notes in the control file before each sync, which is a third copy of them.
  A cheaper design was worked out on paper only: store no note in the files before a floor counts it, and leave the journal's last batch out of the sum. It fails wherever the journal is bypassed, as after
  many changes or on a full disk. To cover that, the two copies must be stored in turn and each equal an announced sum; then one lost write before such a crash, which is harmless today, makes a sound node `unusable`.

**The attempt at the crash.** The third copy was built, in 54 lines. Before a sync stores notes, the control file takes each changed page with the value that its floor had counted. Raising
the floor drops them in the same update. A group is then admitted by the sum with those old values, so later notes make up for nothing.

| Check | Result |
|---|---|
| A unit test: one note goes back in both copies, after a sync whose floor was never raised | Noticed |
| The other 34 tests of notes, and 200 seeds of the simulation | Passed |
| 1.1 GB of pages, a cache of 256 MiB, 3,000 payments a second | The control state reached 304 KB. Every update writes and syncs it twice |
| 550 MiB of pages, nearly all dirty; another program fills the disk; then a backup | **Failed.** The list outgrew the control file's 512 KiB, which could not grow. The checkpoint ended with `No space left on device`, the redo pointer stood still and no log was freed. Without the change the same steps complete |

So it trades three lost writes and a crash for a stop that a full disk alone causes, and was dropped. A cap on the list would leave the hole in the large checkpoints, which a crash is likeliest to interrupt.
What remains untried is to list, store and count notes in bounded batches. That is a new `PositionFile::sync`, its journal included, and a new version of the control file.

A rewind's write that is lost later [is noticed now](rewind-lost-long-after.md).

## Digests in place of floors

A floor is a bound because the disk may run ahead of it. That left two holes: later versions of an interrupted checkpoint made up for a lost one, and at a page's 128th
rewind its count of falls wrapped, so that the older version had the higher sum. Both go if the disk never runs ahead, since the check can then be an equality of hashes.

| Design | Why not, or why |
|---|---|
| The changed pages' old values in the control file, in bounded batches | On paper: about 10,000 changes fit a batch, so 100,000 pages a second cost ten rounds of four syncs and 600 KB. It keeps sums, and so the wrap |
| The old sum of each changed sector in the control file | A neighbour in the journal still makes up for a loss within the sector |
| The two copies stored in turn, each equal to an announced digest | One lost write and a crash would make a sound node `unusable` |
| A commit point of the journal in the control file | A discarded batch can come back in one copy and tie with its replacement. It needs a checksum chain, and a second way to read the journal |
| **Every change goes through the journal, and the control file names the digests with and without the batch** | Chosen. The journal's format and reading stay, and a batch is atomic already |

The paper design above had failed "wherever the journal is bypassed". So the bypass is gone:

- *Many changes* go in several batches, in the order of their pages, so each pass stores few chunks.
- *A full disk* leaves the journal the 32 KiB that each of its files takes at every open. A batch shrinks to what fits.
- *A pass* must store only what the journal holds. A chunk's array is therefore the stored state, and recent changes wait in a map beside it. Past 262,144 of them (2 GiB of pages) the writer stores them itself.
- *A cut* first sets the versions to zero, as changes.
- *A batch that failed* may be in the journal, so it is repeated unchanged before another is announced.

**A wrong guess.** We expected the old rule for two differing copies to do: the sealed one, or else the later version. But a bound forgives a surplus and an equality does not. When `positions.1` went back to before a cut,
its cut versions were the later ones, and a sound node failed (`AreNotSuspectedOfOneCopyThatHasCutOnesBack`). Now a family that does not match is tried again with each copy alone.

**Two more.** The first build dropped the older digest inside the sync, and cut a small database's changes into batches of 512. Either made `test_notes_that_only_the_kernels_cache_holds_are_not_taken_for_stored` fail,
which takes back everything that one checkpoint stored. The checkpoint now confirms just before its own record, and a batch may always take 2,048 changes.
A disk that takes back two synced batches in all copies still makes the node `unusable`, where a floor forgave it. A sync that reports its failure cannot cause that, as the process ends at the first.

**Cost.** A checkpoint that wrote pages updates the control file once more. Reading a chunk hashes its 8,192 versions. The control file is version 5, at the same size. Recording a version no longer takes a lock that all pages share.
If both control files go back while the versions do not, the node is now `unusable`; before, it served.

**Tests.** `LostVersions.AreNoticedAtThe128thFall`, `AreNotMadeUpForByThoseOfASyncThatACrashEnds`, `AreNotSuspectedOfOneFileWhereverACrashEndsASync`, and
`test_later_versions_of_an_interrupted_checkpoint_do_not_make_up_for_a_lost_one`.

## What no local check can show

Take two nodes with the same log. On the first, a page is written and its disk loses that write with every record of it. On the second, that page's change never happened, and the log that would name it has been deleted on both.
A check that reads only the folder gives one answer for equal bytes, and must pass the second. So it passes the first whenever the bytes are equal, which they are in three cases:

- **The control file has no digest for the page's family**: the loss was under 0.3.0 or earlier, or before any page of the family had been read, or on a disk that was too full for the files of versions when the node started.
  A floor of 0.4.0 counts as it did then, until the family is next read and synced.
- **Both control files go back too**, to the same moment as the page and its versions. If the log still reaches back to their redo pointer, replay mends the page. Otherwise the folder is an older copy, which only other nodes can tell.
- **Two digests collide**, once in 2^62.

More local files would only lengthen the list of what must go back together. Another node's copy of the page shows all three, and `compare` and the background check read it.

### Two runs, for a loss before the upgrade

A shard of one node runs 0.3.0, or 0.5.0 after a start on a full disk. Neither keeps a digest. Page P holds a balance of 100, and has been written.

- In run A, a transaction sets that balance to 150. P and its version are written and synced, and the disk loses both.
- In run B, a transaction of the same size changes a row of a scratch table instead. P is right as it is.

Then both go on alike: they rewrite that scratch row, reuse the pages of earlier row versions, take a full backup, and let the older backups, the archived log and their own log expire. Positions are equal throughout.
Nothing now names the first transaction's page, so the folder, etcd and the repository hold the same in both. 0.6.0 starts, and is asked for the balance. B must answer 100, so A does too.

With standbys the runs differ, on those alone. But the primary cannot know which page to ask about, since an upgrade by way of 0.4.0 or 0.5.0 has given P's family a digest too. It would have to compare every page before it serves.
`compare` does that, and the changelog asks for it after an upgrade.

**A second reading.** The two runs are alike, for a single node whose log of that time has expired. They prove nothing beyond that: with standbys, or while the archive still has that log, as in the test, a check is possible and only costly. None was tried.

**With standbys,** [the upgrade](../vetting-the-upgrade.md) now makes that comparison by itself.
