# The past has a hole just before a rollback's target

**Found by** the outside check of clients and SQL.

**How it shows.** After a rollback, `tideline.as_of` gives `22023` for the last commits that were kept, though older moments can be read.

**Cause.** The window lists commits twice a second, from the node's own log. The rollback undoes the listing of the last ones, and their log may have been deleted since.

**Fix.** The new primary reads that log from the archive, up to the rollback's target. If that fails, or takes ten seconds, those moments are refused as before.

**Test.** `test_the_last_commits_that_a_rollback_kept_can_be_read`.

**Cost.** Reads of the past wait for the archive once, just after a rollback.
