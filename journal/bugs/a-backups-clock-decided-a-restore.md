# The clock of a backup's node decided a restore to a time

**Found by** the outside check of backups, on 0.3.0.

**How it showed.** With that clock behind, a restore to a time that had expired succeeded, and held later commits. A backup also hid a step of the primary's clock, so that 400 later payments were restored. `status` gave the same wrong first time, and cut its fraction off, so that it did not restore.

**Cause.** The search began at a backup's end mark, took all before it for earlier even where that log was gone, and knew only the steps that it had walked past.

**Fix.** A search that begins where the log does is uncertain until it has met an earlier time, and expiry keeps one chunk with a time before its cut. Every step before the target is checked, unless it was of over a week and the time that it left has still not come. Expiry keeps a step until the log has passed that time. The first restorable time is never before the log's, and is printed whole.

**Test.** `SlowBackupClock.*`, `Times.ABackupHidesNoStepOfTheClock`, `test_the_first_restorable_time_restores_as_it_is_printed`.

**Cost.** More refusals: of times that a clock passed twice, and, where 0.3.0 has expired a quiet shard's log, of times before the first commit that is left.

The attack on this fix found two holes in its first form: expiry removed steps by their position alone, and any step was excused if its time had not come, which on the slow machine itself is always so.
Test: `Times.NeitherExpiryNorThisMachinesClockExcusesAStep`. A primary and a restoring machine that are both over a week behind can still pass for right.
Without that exception, one start with a clock that is years ahead would end restores to a time for years.
