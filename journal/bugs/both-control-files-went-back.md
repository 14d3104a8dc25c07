# Both control files could go back in time unnoticed

**Found by** reading, when the control file got its twin. No run has served a discarded write in this way, since the digests of page versions mostly differ too.

**Cause.** The ceiling and the node's condition are known from nowhere else. With an older ceiling, a node skips a rewind.

**Fix.** After each update, the file `lock` takes its number. Control files with a lower one count as damaged, so the node is `unusable` until a resync. The number is written last, so no crash raises a false alarm.

**A wrong first try** failed to open such a folder, which also stopped `restore --reuse` from mending it. An existing test caught that.

**Test.** `Control.NoticesThatBothFilesWentBackInTime`.

**Cost.** A third sync in each update of the control state.

**What is left.** All three files go back together, or `lock` is deleted too. As [before](page-lost-with-all-its-notes.md#what-no-local-check-can-show), one more file only lengthens that list.
