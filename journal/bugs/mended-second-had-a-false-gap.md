# Mending the second repository made a false gap

**Found by** the outside check of backups.

**How it showed.** A second that was added after an expiry lost a chunk, and got it again. Verification then missed older log that it had never had.

**Cause.** The chunk came with its stream, which began earlier. Only one of the two callers that copy log first recorded where the target's log begins.

**Fix.** `ObjectCopy::copy_log` records that itself. That alone still failed in most runs under load, since the lost chunk also held log from before the oldest backup. That now comes back too, or counts as expired if the first has expired it.

**Test.** `test_a_mended_second_passes_verification`.

**Cost.** None.
