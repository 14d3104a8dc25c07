# A restore from the second repository failed although it was given the key

**Found by** the test of the fixes to backups. It was in no release.

**How it showed.** The file that `second_repo_key_file` named was lost. `restore --second --key-file SPARE` failed for lack of it, where 0.5.0 restored.

**Cause.** To [look at the first repository](restore-trusted-a-lagging-repository.md), the command loaded the settings again, without `--key-file`.

**Fix.** Both loads go through one function.

**Test.** `test_a_restore_from_the_second_needs_only_the_key_that_it_is_given`.

**Cost.** None.
