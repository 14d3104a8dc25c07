# `restore --reuse` gave a sound folder up, and then found no room

**Found by** reading, in search of steps that pass their point of no return without their room.

**How it showed.** On a node's own disk, with many values of 3 KiB, it ended with `No space left on device`.

**Cause.** It wrote each logged value as a page, and dropped the folder's state, before it took room for the backup's pages.

**Fix.** It first checks that those fit in the free space and what the folder takes, and otherwise leaves the folder alone. Pages that the log adds after the backup are not counted, since only replay shows them. [Nor are holes that stay](a-restore-counted-holes-as-pages.md).

**Test.** `test_after_a_restore_that_would_not_fit_in_its_place`.

**Cost.** It opens each file of the folder's log and pages once more.

**Still open, and not tried.** Such a restore needs a larger disk than the node had. To fit, it would have to make up a record for each value, and sort those by position.
