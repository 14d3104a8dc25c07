# Two backups had one id, and could mix their pieces

**Found by** the outside check of backups, and the outside check of the operator's tools.

**How it showed.** After an expiry by hand or a new first repository, the schedule took its turn again under the same id. The second refused that backup and its incrementals. Worse, a copy took over the pieces that a namesake had left, and a resumed backup those that a copy had put beside its own. Both were marked complete, and one restored an old balance.

**Cause.** An id that the first repository did not list passed for unused. A copy stored pieces before anything tied the folder to its plan.

**Fix.** A turn whose id the second has, or may have, gets a random suffix. A suffix for every turn would have changed the ids that programs compute. A copy first stores its plan as `copy-of`, and then looks for a run's lease; a run does the reverse.

**Test.** `TwoRepositories.ATurnThatIsTakenAgainGetsAnotherId`, `ACopyTakesOverNoPieceOfANamesake` and `ACopyPutsNoPieceBesideThoseOfARunningNamesake`.

**Cost.** A scheduled backup starts up to 5 s later while the second hangs.
