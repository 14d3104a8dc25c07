# A test left the growth of the page files to chance

**Found by** a run of the tests at a load of 120.

**It showed** as the unmet expectation "the page files grow during the backup", in `test_backup_beside_a_slow_checkpoint`. No promise broke.

**Cause.** The files grow by an eighth at a time, which eight seconds of a slowed load need not reach. And the test read `data_bytes`,
which since 0.4.0 is the space taken: a dropped table lowers it.

**Fix.** Beside the same load, one more writer inserts rows from the time that the backup is listed until the files are longer. The test
still requires that they grow, now by their length and strictly within the backup.

**Cost.** None.
