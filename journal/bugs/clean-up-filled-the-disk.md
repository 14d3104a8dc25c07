# Clean-up filled every disk

Found by three outside checks: of storage, of limits, and of space. With the repository or a standby away, undoing one refused INSERT, tidying
after a DELETE, or a `ROLLBACK TO` logged more than the reserve. The primary reached 0 B, the cleaner waited for the log's ring under a
latch, reads hung behind it, and no election could end.

**Cause.** Clean-up was taken to free space, and never asked for room. Merging leaves logs about as much as filling them did.

**Fix.** Work on rows asks `Log::admit_clean_up`. It may use an eighth of the reserve. On any disk it may also run a sixteenth of the reserve
ahead of the oldest log that is needed: a plain threshold would stop for good on a disk that an aborted INSERT has filled with pages.
Writers and clean-up wait for room in the ring before they latch, and fail with `53100` once the flush is stuck.

**Cost.** Short of room, `ROLLBACK TO` over more than 256 rows fails, and must be repeated later. Writers may be a quarter
of `log_buffer` ahead of the flush, where it was half. Pages of deleted rows come back only once the log is freed.

**Tests.** `test_undoing_a_refused_statement_waits_for_room`, `test_a_large_rollback_to_a_savepoint_is_refused_without_room`.

**A bug of this fix.** A failed statement is undone to the last savepoint at once. When that found no room, the whole transaction went, and `ROLLBACK TO`
got `3B001`. The outside check of the fix found it. The savepoints now stay, as after a cancel: `test_savepoints_outlast_a_refused_write`.
