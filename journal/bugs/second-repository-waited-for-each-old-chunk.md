# A second repository waited for each old chunk

**Found by** the outside check of the operator's tools.

**How it showed.** On a quiet shard, a new second repository caught up by one chunk in each `archive_interval`.

**Cause.** After a chunk, the archiver took a small rest for new log, and waited for more. But a read from the other repository ends with that one's chunk.

**Fix.** The wait does not begin anew while log comes from the other repository.

**Test.** `test_a_backlog_of_small_chunks_is_copied_without_a_wait_for_each`.

**Cost.** None.
