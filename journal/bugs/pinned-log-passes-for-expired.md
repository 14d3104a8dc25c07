# The pinned log of a possible original passes for expired

**Found by** the test of the fixes to backups. It is open.

**How it showed.** After an expiry, `status` left the [pinned](copy-of-whole-disks-expired-backups.md) span out of what restores. When the original had claimed the repository again, it said that nothing restores. `restore --backup` with a pinned backup and no target ended at its end mark, with a warning. Other restores reached all of that log.

**Cause.** Expiry records one cut, and marks every backup before it as outliving the log.

**Why it stays.** The mark is what makes the hole after the pinned log no loss. No fix was tried.

**Test.** `test_a_pinned_backup_restores_with_its_pinned_log`, which is expected to fail.
