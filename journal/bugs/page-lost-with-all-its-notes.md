# A page that was lost with all its notes was built on

**Found by** the outside check of storage. A disk lost a page's write and both copies of its note, or the `position*` files were deleted. The primary added to the old
balance, and the standbys took that edit without a word.

**Cause.** Nothing outside those files said how far they had come. A sector that does not match its seal is also what a crash leaves, so that could not be refused.

**Fix.** The control file keeps a *floor* for each 8,192 notes: the sum of their positions after a sync. Notes only rise, so no crash leaves less. A rewind lowers notes, and takes their
floor away before it stores them. Notes that are read below their floor make the node `unusable`, and a resync makes them anew.

**Tests.** `LostNotes.*`, `tests/cluster/test_lost_notes.py`.

**Cost.** The control file is version 4, and up to 32 KiB larger. A checkpoint that wrote pages updates it once more. Past 128 GiB, chunks of notes share floors and are read together, 16 at 2 TB.
A node whose notes were all deleted needs a resync though its pages may be sound, and a single node a restore.

**Considered.**

- *Each edit names the version that it was made to.* It would fit 0.3.0's log, as runs of no bytes, whose offsets carry 13 bits each. But a standby replays only what is saved, and most edits
  only when their page is read. So it would object after the client had its answer, and all standbys would stop while the faulty primary went on. It catches no stale read, and nothing on a single node.
- *A count in each seal,* or *a checksum of the notes in the control file.* Neither tells a newer state, as after a crash, from an older one, unless every sync is announced first; and then a crash leaves no check at all.

**Still open,** each with a test in `tests/known_issues/test_open_storage.py`:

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
