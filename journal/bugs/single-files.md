# One file was believed on its own word

## What was wrong in d8d19d6

| One thing goes back in time | Result | Found by |
|---|---|---|
| A block of `positions.1` | An incremental backup and a catch-up by pages leave changed pages out. The restore, or a sound standby, shows half a commit | An outside check |
| `control` | A lower ceiling skips a rewind, and the standby shows discarded writes | An outside check |
| A page that a rewind has replaced | It is newer than its note, so it passes, with discarded writes | Asking the same of every file |

The other files were already harmless or checked against another; [the hazards](../../docs/internals/hazards.md#what-no-checksum-shows) list each.

A fourth fault belongs here, since it too took one copy for the truth. A standby that was asked to resync from a primary with a
damaged page tried for ever, and served nothing meanwhile. We had written that its sound copy was destroyed. Where the
simulation shows the fault again, it is not: it is out of reach, as only a node that serves hands out pages or takes over in a switchover.

## Why the arguments missed it

- **A file got a second job, and kept its first argument.** Notes were made to catch lost writes. For that a low note
  "only misses a fault", so they needed no checksum. Later they also chose what a backup reads, and there a low note
  loses data. The comment for that job argued about crashes only.
- **A checksum was taken for freshness.** The control file's two slots survive a tear and a bad block. Both are in one
  file, and an old file is whole. H25 named a stale control file, and answered with the order of writes, which says nothing of a disk that forgets one.
- **We assumed that pages only move forwards,** and wrote in the same paragraph that a rewind lowers notes.

## Why the checks missed it

The guarantees allow one disk to be "damaged or replaced by an older copy". The checks drew the two ends of that: garbage, which
checksums catch, and a whole old folder, which agrees with itself. Older versions were drawn for pages alone, and always ended in a resync
that wiped out the evidence. No act of the simulation aimed at a catch-up by pages, and it counted none.

## Options

Only the chosen ones were built.

| For the notes | Verdict |
|---|---|
| Ignore them after a restart | Right, but every restart or failover costs an incremental backup that reads 2 TB |
| A checksum inside each block | An old block has a good one |
| A generation in each sector, and a list of them in a second file | Exact after a crash too, but a new format and a migration |
| The sum of each block in a second file, as a lower bound | After a rewind, one note that is too high hides another that is too low |
| A checksum of each sector in a second file (chosen) | `positions.1` stays as it is. An old folder has no checksums, so its notes are inexact until read. A crash in mid-sync makes some inexact, which costs reads |

To check a sector at each use would have added to the cost of a miss. Notes now stay in memory instead: a miss and a page's write each lose
a system call, and the map of groups of 32 pages went, so changes are known page by page. It takes 2 GiB at 2 TB, which the kernel's
cache held before. After a crash, the pages written since the last sync are ahead of their notes, so replay treats them as torn and they are written once more.
[We had rejected a hash for that very cost](../lost-writes.md). None of these gains and costs was timed.

| For the control state | Verdict |
|---|---|
| Compare each page that is read with the ceiling | Late, and blind once the new log has passed the page. It does nothing for an old history or condition |
| A sequence number in a second file | A third sync for each update, and it only detects |
| The second slot in a second file | A tear in one and an old version of the other would be believed |
| Two slots in each of two files (chosen) | Two syncs, as before, and the node heals itself. 0.3.0 still reads `control` |

## Does the simulation find them now?

Each fix was taken out in turn.

| Without | Seeds that failed | Rule |
|---|---|---|
| The checksums of the notes | 3 of 94 | `wrong restore` |
| The twin's newer state | 3 of 532 | `needless resync`. No seed skipped a rewind, since few have unsaved pages on disk |
| Giving up a resync | 2 of 466 | `stuck`, as in seeds 101401 and 102895 of 819792a |

The torture run's `older_control_file` fails on d8d19d6 with `needless resync` and `stuck`: the old primary skips its rewind,
and replay then finds a page that does not match.

The first try found nothing for the notes in 540 seeds. It took a full backup before the fault only half the time, an incremental
one after it half the time, and chose among nine files evenly. A fault must be followed by whatever relies on the file.
