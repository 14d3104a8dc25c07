# A late volume for `log/` or `pages/` hid saved writes

**Found by** following up a lead of the outside check of the fixes.

| What showed | Cause | Fix | Test |
|---|---|---|---|
| A node crashed in its log's first second, and started before `log/` was mounted. It took the bare mount point for its log | The control file learns how far the log reached once a second, and until then vouched for none | An empty log's first flush is recorded before it counts | `Ownership.AnEmptyFolderDoesNotPassForALogThatHasJustBegun` |
| A new or resyncing node began on a bare mount point. When the volume came, it went on writing to the hidden files, which its next start did not find | Only the data folder was held | `log/` and `pages/` are held too, and the node ends | `Ownership.AFolderThatTakesTheLogsNameIsLeftAlone`, `test_a_node_ends_when_a_volume_hides_its_files` |

A resyncing node that starts without its `log/` still gives that log up, as if the disk were lost. That costs no saved write: it first gives up its trust, and no election counts it until its log is back.

**Cost.** One more `stat` for each call by name, and one update of the control file.

**`tideline rewind` did not look.** The outside check of the core ran it on a stopped node before a volume was mounted. It stored `unusable`, so a sound node needed a resync.
It now makes the same check as a start, and changes nothing. The test is `test_a_rewind_takes_no_missing_volume_for_damage`.
