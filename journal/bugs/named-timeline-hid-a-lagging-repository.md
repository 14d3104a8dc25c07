# With `--timeline`, a restore still trusted a repository that was behind

**Found by** the test of the fixes to backups.

**How it showed.** The first repository had been away, and `restore` refused it. With `--timeline 1`, which was the present one, it succeeded without a saved payment.

**Cause.** That option turned [the look at the other repository](restore-trusted-a-lagging-repository.md) off, since it was taken to name a history that had been given up.

**Fix.** If the named timeline is part of the other repository's history, the restore must reach as far as that timeline goes there.

**Test.** `test_a_restore_does_not_end_where_the_other_repository_goes_on`.

**Cost.** Such a restore also waits up to 15 s for the other repository. Log that the shard has given up is not compared.
