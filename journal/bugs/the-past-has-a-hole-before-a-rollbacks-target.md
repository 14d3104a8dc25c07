# The past has a hole just before a rollback's target

**Found by** the outside check of clients and SQL. It is open.

**How it shows.** After a rollback, `tideline.as_of` gives `22023` for the last commits that were kept, though older moments can be read.

**Cause.** The window lists commits twice a second, from the node's own log. The rollback undoes the listing of the last ones, and their log may have been deleted since.

**Fix.** None was tried. The new primary would have to read that log from the archive.

**Test.** `test_the_last_commits_that_a_rollback_kept_can_be_read` is expected to fail.
