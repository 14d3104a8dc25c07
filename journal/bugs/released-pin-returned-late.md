# A released pin returned ten minutes late

**Found by** the outside check of backups.

**How it showed.** The second had caught up, but expiry would not have spared what it missed next.

**Cause.** The copier rested until a backup's or a mark's name changed.

**Fix.** Pins' names wake it too. That alone would undo a release at once while the second is full. So the pin also waits until the second has the log that the first had at the release.

**Test.** `TwoRepositories.AReleasedPinComesBackWithTheLogAlone`.

**Cost.** One more listing of each repository every two archive intervals.
