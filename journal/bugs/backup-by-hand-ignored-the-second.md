# `backup create` failed while the first repository was away, beside a second

**Found by** the test of the fixes to backups.

**How it showed.** The command waited ten minutes and failed, although scheduled backups went to the second repository. Those did not show in `status`, and could not be cancelled.

**Cause.** Only the schedule could reach the primary's runner for the second.

**Fix.** Once the first has been away for five minutes, or for half of a shorter `backup_interval`, the primary takes the command's backup into the second, under a new id. `status` and `backup cancel` see both runners.

Turning at once was not chosen. After a short outage, a script would then not find its backup in the first.

**Test.** `test_a_backup_by_hand_goes_to_the_second_while_the_first_stays_away`.

**Cost.** The primary reads that backup's pages. A backup that had begun before the outage waits for the first as before.
