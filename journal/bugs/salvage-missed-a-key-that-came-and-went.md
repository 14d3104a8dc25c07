# Salvage missed a foreign key that came and went

- **Found by** reading the fix for younger foreign keys.
- **How it showed.** A key was added, a deletion cascaded by it, and it was dropped. The command put back only the parent's rows, and exited 0.
- **Cause.** It saw only the foreign keys of its two moments.
- **Fix.** A table's history lists the keys that were added to it. One that is in neither moment is a doubt, which names the old tables that it may have reached.
  The newest key in the parent's record would not do: it is cleared when the last key goes.
- **Test.** `test_a_foreign_key_that_came_and_went_is_a_doubt`.
- **Cost.** Eight bytes for each of a table's last 200 keys, which stay when it is dropped. Keys that 0.5.0 added are not listed.

## Keys that 0.5.0 added

- **Cause.** 0.5.0 lists none, and nothing showed that it had led between the two moments.
- **Fix.** A table's history names the transaction by which 0.6.0 last changed its record. A record by any other is the work of an earlier release, and the history keeps that id too.
  Each table for which that differs between the moments is a doubt. A primary of 0.5.0 cannot tell, so there any loss is one.
- **A wrong guess** was that the moment before a commit always has the keys that it followed. The check of this fix ran a migration that added the key, deleted and dropped it in one transaction, and salvage exited 0. `test_salvage_doubts_a_key_that_the_mistake_itself_made` shows it.
- **A second wrong guess** let `--before-commit` lift both doubts if its own commit changed no definition. But salvage also takes the rows that later commits deleted. The outside check of that fix deleted one row, and another by a key that came and went: salvage before the first exited 0 without the child. Now no target lifts the doubts. The same test shows it.
- **Not chosen.** Reading all later commits for changes of definitions: that is much log, the newest is not archived, and salvage's own schema is such a change. A mark at each promotion, which puts a change of the catalog into every failover. Gaps in the ids of objects, since every restart leaves one.
- **Test.** `test_salvage_doubts_a_key_that_came_and_went`. `test_under_a_primary_of_the_last_release_a_written_row_is_doubtful` expected exit 0, and now expects the doubt.
- **Cost.** One more small write for each change of a table's definition. Any change under 0.5.0 is a doubt, though few add a key. While 0.5.0 leads, the command of 0.6.0 stores the rows, and exits 1.
