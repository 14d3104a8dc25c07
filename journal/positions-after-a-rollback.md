# Positions that a node keeps without a timeline

A rollback uses log positions again. Three losses came from something that named a position and no timeline, so the data folder and the node's storage were read through for more.

| What | After a rollback |
|---|---|
| The redo pointer, the ceiling, the log's start and reach | The update that cuts the log lowers them |
| Patch files | **Were wrong.** They now go whenever the redo pointer goes back |
| Page versions, and the pages' own positions | Every page past the fork is copied, and its version counts the fall |
| Segments | Each record's checksum covers its timeline |
| A pack's index | **Was wrong.** An entry no longer hides other bytes |
| The names of kept files | **Were wrong** for a file that was away. Overlapping files are now cut by their contents |
| Which stretches hold needed records | Noted anew when the log and the cache open |
| `members-need`, and its copy in memory | **Could be too high** until the next primary was heard, so log for a member might have gone. It is now cut at the fork. This was not reproduced |
| How far the log is archived | Kept with its history, and cut on entering a timeline |
| `rewind-pages` | Counts only while the control file names that rewind |
| The origin of absent pages | They count as at the origin's position, so a target before that takes them all back |
| Flush marks, the resync mark, `given-numbers`, lists of discarded commits | They name a timeline |

A timeline in each kept file's name would have made overlaps plain. But the files of earlier releases have none, and would have needed the other way too.
The records' checksums already hold the timeline, so those decide, and no format changed.
