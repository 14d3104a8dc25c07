# A backup that 0.5.0 had expired was listed again

**Found by** the outside check of backups.

**How it showed.** It listed as cold, and could not be restored.

**Cause.** Beside a reader, 0.5.0 left the backup's mark, and a mark now lists its backup.

**Fix.** 0.6.0 stores two marks. A lone one, with neither the folder nor the backup's log, lists nothing. Going by the log alone would have hidden the loss of both.

**Test.** `test_a_backup_that_the_last_release_expired_stays_gone` and `LongKeep.OnlyAMarkThatTheLastReleaseLeftPassesForAnExpiry`.

**Cost.** If another kept backup shares its last chunk, it lists as broken until the next expiry.
