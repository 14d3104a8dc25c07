# A backup that was carried on after a rollback did not restore

**Found by** the outside check of the operator's tools.

**How it showed.** A rollback interrupted the nightly backup. The new primary completed it, and a restore from it failed: a page did not fit the log.

**Cause.** The rollback had restored a later backup, which leaves free pages blank. The log from the nightly backup's earlier start still edits them.

**Fix.** A backup that starts before the last rollback's target fails for good, and the schedule takes another.

**Test.** `Backup.IsNotCarriedOnPastARollback`. **Cost.** That backup's work is done again.

## The incremental form

An incremental that is carried on takes the blank pages for unchanged, so a restore gets old ones from its parent. With the check taken out, a real shard completed
such a backup, and `backup verify` named the change that it lacked. With the check it fails, and the schedule takes another.

That trial found a case that the check missed: on an idle shard, the incremental starts exactly at the rollback's target. It completed without the pages of a dropped table.
They are free, and the restore's rows were right, but the backup failed verification. It now fails too. A full backup with that start is sound, and goes on.

**Tests.** `test_no_incremental_is_carried_on_past_a_rollback_that_blanked_its_pages`, `Backup.IsCarriedOnPastARollbackToItsOwnStartOnlyIfItIsFull`.

## After a later rollback was undone

**Found by** following a lead; shown by a unit test only. The record names just the last rollback. If that was undone, its timeline is in no history, and the check missed the rollback before it.
Now any change of timeline up to the last rollback's ends a backup that began earlier. A backup that meets only an undone rollback goes on, since the old nodes' pages are whole.

**Test.** `Backup.IsNotCarriedOnPastARollbackThoughALaterOneWasUndone`. **Cost.** A backup that met a failover and then an undone rollback is taken again.
