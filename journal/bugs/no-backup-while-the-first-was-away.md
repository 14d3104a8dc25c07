# The schedule stopped while the first repository was away

**Found by** reading the manual against the brief.

**How it showed.** The second got log but no backup, so a restore from it grew longer each day.

**Cause.** Backups were taken only into the first.

**Fix.** Once the first has failed for ten minutes, or for a backup interval if that is shorter, the primary runs the schedule on the second. The first gets those backups when it returns. `backup create` still waits for the first.

**Test.** `test_the_schedule_goes_on_in_the_second_while_the_first_is_away`.

**Cost.** The primary takes those backups alone. The turn in which the first returns may get two.
