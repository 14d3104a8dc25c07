# A kept backup that was moved to cold storage lost its log

**Found by** the outside check of backups.

**How it showed.** Its folder was moved out of a folder repository, as the manual allows. After one expiry it could never be restored.

**Cause.** A mark under `kept/` counted only while its backup's folder was listed. A folder that was half fetched back also passed for a failed backup, and the loss of the one mark released a backup that was kept by hand.

**Fix.** A mark lists its backup by itself, as cold. So a mark must never outlast or precede its backup: expiry removes it right after the plan, a copy on its way has a mark of another kind, and a `backup keep` that loses the race takes its own back. A folder that is away may as well be lost, so its month keeps the next sound backup too. The word that a backup is kept by hand is also stored in its folder.

**Test.** `LongKeep.OneThatIsMovedAwayListsAsColdAndKeepsItsLog`, `AMonthlyOneSurvivesExpiryWhileItIsFetchedBack` and `TheLossOfItsMarkDoesNotReleaseIt`.

**Cost.** Two listings for each backup that is away. A mark that an interrupted expiry of 0.5.0 left lists as a cold backup, until retention passes it.
