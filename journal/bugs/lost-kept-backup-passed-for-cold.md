# A lost kept backup passed for a cold one

**Found by** the outside check of backups.

**How it showed.** The folder of a backup that outlived the log was deleted. `status` and `backup verify` were content, and the second repository did not get it again, as it did under 0.5.0.

**Cause.** An [earlier fix](moved-backup-lost-its-log.md) listed every absent folder as cold. A move and a loss leave the same repository, so no look can tell them apart.

**Fix.** The operator says which it is, with `backup keep ID --cold`. Without that word the backup is broken, and is copied again from the other repository. Its log stays in both cases.

**Test.** `LongKeep.AFolderThatIsGoneWithoutAWordIsLost` and `TwoRepositories.AKeptBackupThatIsLostIsCopiedAgainButNotAColdOne`.

**Cost.** One more command before a folder is moved out. A change of storage class needs none.
