# A lost landmark made a name mean another point

**Found by** the outside check of backups, on 0.3.0.

**How it showed.** A name that was used twice silently gave the first use, and one that was used once did not exist.

**Cause.** The search trusted `landmarks/` alone, though chunks' names flag restore points and show steps of the clock.

**Fix.** A restore to a name or a time, and `backup points`, read every chunk's name and find lost landmarks again. A dry run does so up to 16 batches, and otherwise says that it has not looked at all.

**Test.** `Names.AreFoundWithoutTheirLandmarks`, `Times.ABackupHidesNoStepOfTheClock`.

**Cost.** One listing for each batch of the archive, 32 at once: 30,000 for a week at peak.

A second copy of each landmark was rejected. It would not help archives of 0.3.0, nor a copy of a live repository, in which both would be older than the log.
A step that goes back and forth within one chunk, or that only the primary saw, still rests on its landmark.
