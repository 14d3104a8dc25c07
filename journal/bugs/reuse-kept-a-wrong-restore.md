# `restore --reuse` kept the stale pages of a wrong restore by 0.3.0

**Found by** the tester of the operator's tools. Under 0.3.0 a shard was rolled back to an incremental that lacked pages. After the upgrade it was rolled back to the same point again, by the manual's steps.
The plan said that the log stood in for the incremental, but every page was kept, and 15,774 rows still lacked an update.

**Cause.** That restore had left old pages with notes that fit them, under a control file that called them complete. Only the newest log is compared with a folder.

**Fix.** Nothing marks such a folder, and a resync hands its pages on. So no page is kept while the repository holds any incremental of 0.3.0 or earlier.

**Test.** `Incremental.OfAnEarlierReleaseLeavesNoStalePageInAFolderThatIsReused`, which failed before.

**Cost.** Until those backups expire, `--reuse` fetches as much as a restore into an empty folder. By then the backups come from the shard as it is, so the changelog's advice to compare it applies.
