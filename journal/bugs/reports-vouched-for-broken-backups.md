# `status`, the list and verification vouched for what did not restore

**Found by** the outside check of backups.

**How it showed.** The second "had every backup" after its verification had failed. An abandoned backup without its log passed. The child of a cold backup listed as complete.

**Cause.** Nothing searched the second for losses. The search and the verification each had their own check of a backup, and both passed over other histories.

**Fix.** The primary runs the same `Inspector` on the second, reports its losses and findings, and copies missing log and pieces again. One function, `require_own_objects`, checks a backup for both. A backup is cold if one that it builds on is.

**Test.** `test_what_the_second_loses_is_reported_and_copied_again`, `TwoRepositories.TheLossOfAnAbandonedBackupsLogIsNoticed` and `LongKeep.OneThatIsMovedAwayListsAsColdAndKeepsItsLog`.

**Cost.** The second gets as many listings as the first. A damaged object there is reported, but not replaced.
