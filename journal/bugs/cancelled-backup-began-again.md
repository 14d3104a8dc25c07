# A scheduled backup began again when it was cancelled

**Found by** the outside check of the operator's tools. After `backup cancel` the primary itself took the backup anew, twice.

**Cause.** The schedule took a cancel for a failure. **Fix.** It ends the turn. **Test.** `Schedule.DoesNotRepeatABackupThatWasCancelled`. **Cost.** None.
