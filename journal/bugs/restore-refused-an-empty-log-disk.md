# `restore` refused a folder that had only an empty disk for its log

**Found by** the tester of the operator's tools, as a lead. A mount point cannot be removed, so such a machine could not be restored.

**Cause.** Any name but the lock and `lost+found` counted as somebody's contents. And a new folder, a node's too, took `log/lost+found` for log without a control file.

**Fix.** `log/` and `pages/` count only if they hold something but `lost+found`.

**Test.** `Restore.TakesAFolderWithEmptyDisksForItsLogAndPages`, which failed before.
