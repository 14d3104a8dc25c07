# An expiry during a rollback removed the only backup of the new history

**Found by** the outside check from a record.

**How it showed.** Nothing could restore the shard until a new backup.

**Cause.** The rollback's lease ended at the decision, but the repository learned of the new history only once the pages were back.

**Fix.** The leader claims the repository before it puts pages back, and holds its lease until the end. If it dies between the decision and that
claim, only the lease's remaining time protects the backup.

**Test.** `test_an_expiry_after_the_decision_keeps_the_targets_backup`.

**Cost.** One more claim while writes are stopped.
