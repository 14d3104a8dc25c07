# Removing an overruled line undid `settings set`

**Found by** the outside check of the operator's tools.

**How it showed.** `backup_keep_monthly` was set to 84, and its dead line was removed from the nodes' files. The next expiry deleted every monthly backup.

**Cause.** A missing line reads as the default, and the shard follows a value to which all files have changed.

**Fix.** Files that go back to the default do not undo a value of the schedule that differed from theirs.

**Test.** `ShardSettings.RemovingAnOverruledLineLeavesWhatWasSet`.

**Cost.** Going back to the default then takes `settings reset`.
