# A pack that was put back after a rollback had later values deleted

**Found by** the outside check of suspected losses.

**How it showed.** The start deleted the kept files of the new history, and a single node needed a restore.

**Cause.** Where kept files overlap, the higher pack number counted. Names hold positions and no timeline.

**Fix.** Before the names decide, each overlapping file is cut at the first branch after its last record that verifies. One with none gives way. A
timeline in the name would not have covered the files of earlier releases.

**Test.** `RolledBack.PacksThatArePutBackCountOnlyUpToTheTarget` and `RolledBack.SoDoSegments`.

**Cost.** A start after a crash in mid-collection reads the new pack once.
