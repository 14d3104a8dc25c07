# A standby filled an old copy of the second repository

**Found by** the outside check of backups.

**How it showed.** With a stale mount on that standby, the true second got nothing, while `status` said that it had every backup.

**Cause.** Only the primary knew the second's count.

**Fix.** The answer that carries the first's count carries the second's too. The primary also puts lost histories back in the second, as in the first: one upload that strays into a copy leaves a stream without one, and that stopped all archiving there.

**Test.** `test_a_standby_too_knows_an_old_copy_of_the_second`.

**Cost.** An old copy now needs `backup init --second` after a change of primary too. The count is not stored on the nodes, so after all have restarted at once, the primary's place counts, and is filled from the first.
