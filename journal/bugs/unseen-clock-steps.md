# A step of the clock that no commits surrounded gave a wrong restore

**Found by** the outside check of backups, on 0.3.0.

**How it showed.** A payment that was stamped 15 s ahead was missing from a restore to a time after it.

**Cause.** The log's times were in order, and nothing else recorded the step.

**Fix.** The primary compares its wall clock with the steady one five times a second, and stores a landmark for each step back before its next pulse. It does the same if its predecessor's last pulse is from the future.

**Test.** `Times.APrimarySeesAStepThatNoCommitsSurround`, `Times.APrimarySeesThatItsPredecessorWasAhead`.

**Cost.** One more task on the primary.

A clock that is wrong from before the start and is then stepped forward cannot be told from a machine that was paused, and is not recorded.
