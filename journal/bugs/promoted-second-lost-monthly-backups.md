# A second repository that replaced the first lost its monthly backups

**Found by** the outside check of field procedures.

**How it showed.** The first was lost, the second took its place, and the new second did not answer at once. The next scheduled expiry took the only copy of the monthly backups.

**Cause.** The pin for the lost repository still said that all older backups existed elsewhere.

**Fix.** Expiry is told which the other repository is. A pin for any other holds everything. Moving the pin before the new place is reached was the first idea, but expiry could still have come first.

**Test.** `TwoRepositories.ThePinOfALostOtherSparesAllUntilANewOneIsBegun`.

**Cost.** After `second_repo` is changed or removed, nothing expires until the new one is begun or the pin is released.
