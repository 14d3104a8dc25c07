# A backup failed on a history that the nodes were about to put back

**Found by** `test_a_lost_repository_can_be_begun_anew`, in one whole run of five, and then in 16 of 48 runs side by side.

**It showed** as a failed backup, "history is missing from the repository", just after `backup init` and a switchover.

**Cause.** The old primary's last log went into the new repository, whose stream had no `history` there. The nodes put it back a second
later. The backup's plan reads the archive's newest history, and gave up at once.

**Fix.** It waits for that history as long as it waits for log.

**Test.** The same one, unchanged.

**Cost.** Where no node can put it back, the backup fails that much later.
