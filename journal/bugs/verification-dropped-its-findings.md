# A verification dropped the damage that it had found

**Found by** a reading of `verify`, and then reproduced.

**How it showed.** It read a damaged piece, and then had no room for its restore. It gave only that error and stored nothing, so `status`, expiry and incrementals took the backup for sound.

**Cause.** Any error that was not about the repository's contents left before the report was stored.

**Fix.** What was found is stored and shown, with the reason why the rest did not run. Such a run clears no earlier failure.

**Test.** `Proof.DamageStandsThoughTheVerificationsRestoreCannotRun`. **Cost.** None.
