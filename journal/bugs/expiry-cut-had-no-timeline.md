# After a deep rollback, new log counted as expired

**Found by** the outside check of backups.

**How it showed.** After a rollback to before a repository's expired log, the second got no backups, a new second skipped log, and lost log was not put back. `status` was healthy.

**Cause.** A rollback uses positions again, and expiry's cut was a bare position that never fell. These are all the positions that a repository stores:

| Stored | After a rollback |
|---|---|
| Expiry's cut | Was wrong |
| The pin for the other repository | Was right only if it rested at a complete backup |
| Readers' leases, and pins of restores | Hold all from there on, in every history |
| Marks of kept backups | Go with an id, and hold the manifest |
| Streams, runs, landmarks, manifests, pulses and findings | Name their timeline |


**Fix.** The cut names its timeline, and ends where a later one begins. A cut of 0.5.0 gets the timeline of the chunk at whose edge it lies. A pin at no backup of the present history holds everything. A second whose backups were all abandoned gets the first's newest, with the log since.

The plan was to give the pin a timeline too. But 0.5.0 would ignore a pin with another name during an upgrade, and compares its contents whole.

**Test.** `TwoRepositories.ARollbackPastTheSecondsExpiryLeavesItAbleToRestore`, `TheCutOfAnAbandonedHistoryExcusesNoLostLog` and `APinAtNoKnownBackupSparesAll`.

**Cost.** One more empty object under `log/`.
