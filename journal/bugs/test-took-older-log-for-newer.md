# A test took log from before a swap of the repository for log from after it

**Found by** a run of CI on a crowded machine, in `test_an_older_copy_of_the_repository_is_refused_until_accepted_and_then_filled`.

**How it showed.** `archived_lsn` moved by 35 bytes after the old copy was in place. The row that the test then inserts takes 128.

**Cause.** The test demanded that it stand still. But a record of the node's own follows the last row, and `status` may learn only after the swap that it was archived before.

**Fix.** The test demands that nothing logged after the swap counts as archived. The program is unchanged.
