# The command of 0.5.0 cannot release a backup that 0.6.0 has kept

**Found by** the outside check of backups. It is open.

**How it showed.** `backup keep ID --release` of 0.5.0 reports success, and 0.6.0 still lists the backup as kept.

**Cause.** 0.6.0 stores the word twice, so that [the loss of one object releases nothing](moved-backup-lost-its-log.md). 0.5.0 removes only the mark under `kept/`.

**Why it stays.** Take two runs. In one, 0.5.0 removes the mark. In the other, the repository loses it. 0.5.0 writes nothing else and tells no node, so the two are equal to every later reader. Either both release the backup or neither does, and keeping too much is the smaller harm.

0.5.0 could be made to refuse by leaving out the mark that it knows. Its expiry would then delete the backup, unless it were shut out as that of 0.4.0 is, by pulses that it cannot read. That could begin only once an upgrade is finished, and was not tried.

**Test.** `test_the_last_release_releases_a_kept_backup_or_refuses`, which is expected to fail.
