# The upgrade made a spoiled standby lead

**Found by** the outside check of the operator's tools.

**How it showed.** The upgrade's last restart handed over to a standby that had missed a rollback by 0.5.0. It answered balances of 0, and the next payments made the four sound nodes unusable.

**Cause.** The changelog put `compare` after the upgrade, which forces a change of primary.

**Fix.** [That check](../older-releases.md#if-you-ran-rollback) is now the first step. A resync by 0.5.0 [may copy from another wrong standby](a-resync-copied-from-another-wrong-standby.md), so those are stopped first, and `compare` is repeated.

**Test.** None, since only the changelog changed. The steps were [run later](../mending-steps.md).

**Cost.** None.

**Later.** [The upgrade](../vetting-the-upgrade.md) now compares a standby before it serves.
