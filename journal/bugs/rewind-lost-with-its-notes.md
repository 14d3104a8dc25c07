# A rewind's write that was lost with all its notes went unnoticed

**Found by** the author of [the floors](page-lost-with-all-its-notes.md), and listed as a known issue. The page of the abandoned timeline then passed for current.

**Cause.** A rewind lowers notes, so their loss leaves a sum above the floor, and any higher sum was taken for the work of a crash.

**Fix.** A floor that follows a fall is marked exact, if no note changed during its sync. The mark is taken away before the next note of that chunk is stored. The node opens its files anew after a rewind,
and reads a chunk from the disk before it changes it, so each such floor is tested once.

[A later fix](rewind-lost-long-after.md) replaced that mark.

**Test.** `LostVersions.AreNoticedThoughTheyWereLowerAsInARewind`. The three after it are for false alarms. It was not shown on the real program.

**Cost.** One more update of the control file in the first checkpoints after a rewind.

**A wrong first step.** Any higher sum counted as a loss. But one older file of notes brings back those that a resync had cut off, and one copy's loss must stay harmless. Now both copies must agree.
