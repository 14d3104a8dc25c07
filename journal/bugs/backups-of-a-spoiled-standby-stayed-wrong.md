# The backups of a spoiled standby outlasted the changelog's steps

**Found by** the outside check of the operator's tools.

**How it showed.** A standby that had missed a rollback by 0.5.0 took a backup, and was then resynced. A new incremental restored damaged, and a later rollback put the stale pages on every node.

**Cause.** The steps mended only the node. `backup verify` does not check a full backup's pages against the log.

**Fix.** [The steps](../older-releases.md#if-you-ran-rollback) now end with a full backup, and name the backup to use for the span before it.

**Test.** None, since only the changelog changed. The steps were [run later](../mending-steps.md).

**Cost.** One full backup.

**Later.** [The upgrade](../vetting-the-upgrade.md) now finds such backups by itself.
