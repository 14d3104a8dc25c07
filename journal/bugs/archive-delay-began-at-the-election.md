# The archive's delay began anew after a restart

**Found by** reading the code.

**How it showed.** While the repository was away, a node restarted and led. The delay and its alert counted from the election.

**Cause.** The delay is dated by the first log that is not archived. The node did not know that position, and looked at position 0, which it had deleted.

**Fix.** While archiving fails, the stored position of the last look at the repository stands in.

**Test.** `test_the_archives_delay_outlasts_a_restart_while_the_repository_is_away`.

**Cost.** None.
