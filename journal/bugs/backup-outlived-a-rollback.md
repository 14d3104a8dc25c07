# A backup that was carried on after a rollback did not restore

**Found by** the outside check of the operator's tools.

**How it showed.** A rollback interrupted the nightly backup. The new primary completed it, and a restore from it failed: a page did not fit the log.

**Cause.** The rollback had restored a later backup, which leaves free pages blank. The log from the nightly backup's earlier start still edits them.

**Fix.** A backup that starts before the last rollback's target fails for good, and the schedule takes another.

**Test.** `Backup.IsNotCarriedOnPastARollback`. **Cost.** That backup's work is done again.
