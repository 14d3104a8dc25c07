# A verification of an abandoned history cleared a failure of the present one

**Found by** reading. The operator's statements failed after a rollback. `backup verify --timeline 1` passed with the same file, and `status` was clean.

**Cause.** A failed restore or check was cleared by any pass at its position or later. An abandoned history can reach further than the present one.

**Fix.** A finding names its timeline. A run with `--timeline` clears it only if it ends on that one.

**Test.** `test_a_pass_in_an_abandoned_history_clears_no_failure_of_the_present_one`, which failed before.
