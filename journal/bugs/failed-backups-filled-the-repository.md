# Failed backups kept a repository full

**Found by** the outside check of backups, on 0.3.0, and that of rollbacks.

**How it showed.** Expiry kept an interrupted backup for good when no byte was free. The schedule never expired after a failed turn, so its pieces stopped archiving.

**Cause.** A failure had to be written before any piece could go, and only expiry removed pieces.

**Fix.** `BackupFolder::give_up` removes the plan first if there is no room, which fences a stalled run as well. A backup that fails removes its own pieces, and after a failed attempt the schedule removes those of the others.
A run that finds pieces without a plan fails, since they were read before any start that it could choose.

**Test.** `Expire.MakesRoomInAFullRepository`, `FailedBackup.*`.

**Cost.** A failed backup lists with no size.

Removing the pieces first was rejected: a stalled run could then still complete.
