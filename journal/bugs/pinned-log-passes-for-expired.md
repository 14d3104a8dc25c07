# The pinned log of a possible original passed for expired

**Found by** the test of the fixes to backups.

**How it showed.** After an expiry, `status` left the [pinned](copy-of-whole-disks-expired-backups.md) span out of what restores. When the original had claimed the repository again, it said that nothing restores. `restore --backup` with a pinned backup and no target ended at its end mark, with a warning. Other restores reached all of that log.

**Cause.** Expiry records one cut, and marks every backup before it as outliving the log.

**Fix.** The mark stays, since it makes the hole after the pinned log no loss. Expiry first stores another, which says before which timeline the log was pinned then. Restores, `status`, the list and verification take that log to be there while the pin stands, so its loss is now noticed too. Expiry also spares the last of it where a later timeline archived that.

Going by the pins alone would be wrong: a second boot pins timelines whose log has already expired in part.

**Test.** `test_a_pinned_backup_restores_with_its_pinned_log` and `TwoRepositories.PinnedLogIsListedAndSearchedButNotWhatALaterPinCameTooLateFor`.

**Cost.** One small object for each such backup. If the original claims the repository again, `status` lists its new log only from its next backup on, although a restore reaches all of it.
