# Removing an overruled line undid `settings set`

**Found by** the outside check of the operator's tools.

**How it showed.** `backup_keep_monthly` was set to 84, and its dead line was removed from the nodes' files. The next expiry deleted every monthly backup.

**Cause.** A missing line reads as the default, and the shard follows a value to which all files have changed.

**Fix.** Files that go back to the default do not undo a value of the schedule that differed from theirs.

The next outside check set the very value that the files had, removed the line, and lost the backups again. So the stored settings now also note that a command gave a value. For one that 0.5.0 has set, only the difference shows that.

**Test.** `ShardSettings.RemovingAnOverruledLineLeavesWhatWasSet` and `RemovingALineLeavesAnEqualValueThatWasSet`.

**Cost.** Going back to the default then takes `settings reset`.

## The line came after the command

The outside check of the operator's tools then ran `set` first, wrote the same value into every file, and removed it again. The files' change had counted as an edit, and dropped the word of the command.
Files that only repeat the shard's value now leave that word, and supply it for a `set` of 0.5.0. A restored shard inherits it. **Test:** `ShardSettings.ALineThatRepeatedWhatWasSetCanBeRemoved`.
