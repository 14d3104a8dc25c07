# Salvage missed a foreign key that came and went

- **Found by** reading the fix for younger foreign keys.
- **How it showed.** A key was added, a deletion cascaded by it, and it was dropped. The command put back only the parent's rows, and exited 0.
- **Cause.** It saw only the foreign keys of its two moments.
- **Fix.** A table's history lists the keys that were added to it. One that is in neither moment is a doubt, which names the old tables that it may have reached.
  The newest key in the parent's record would not do: it is cleared when the last key goes.
- **Test.** `test_a_foreign_key_that_came_and_went_is_a_doubt`.
- **Cost.** Eight bytes for each of a table's last 200 keys, which stay when it is dropped. Keys that 0.5.0 added are not listed.
