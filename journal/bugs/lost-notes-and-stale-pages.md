# A stale page passed for current

Found by the outside checks of storage and of disks.

| What showed | Cause | Fix | Test |
|---|---|---|---|
| A page and its note were both lost, or `positions.1` was missing. The primary built on the page, and a payment was gone | A sector that did not match its seal left only a lower bound | The file that repeated the notes of holes now repeats all, as `position-twins.1`. The copy that matches the seal counts | `LostWrite.IsNoticedThoughAFileOfNotesLostItsWriteToo` |
| An older page with the same CRC32C passed for mended | Any edit whose checksum came out right mended a page that was behind its note | Unless an edit up to that note is still to come, the page's body is wiped first | `LostWrite.IsNotTakenForMendedWhenTheChecksumComesOutRight` |
| After a failed sync, notes were only in the kernel's cache. After a reboot a backup left pages out | Linux keeps such blocks as clean. The seals caught one file, but not all of them failing at once | Opening syncs the notes and their journal, and drops them from the cache | `test_notes_that_only_the_kernels_cache_holds_are_not_taken_for_stored` |
| `compare` blamed two sound nodes for one page of an abandoned timeline | The highest position was taken for the truth | Once all have applied that position, the majority is. The one node is named but does not mend itself, in case the others missed a change alike | `PageComparisonTest.APageOfAnAbandonedTimelineIsLaidOnItsNode` |

The torture run's disk dropped the data of a failed sync at once, and so could not show the third. It now does that only for direct files.

**Cost.** Notes are written twice: a thousandth of the pages' size.

A page that is lost together with both copies of its note has [its own entry](page-lost-with-all-its-notes.md).
