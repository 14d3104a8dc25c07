# Expiry made a clock that had fallen behind pass for one that was put right

**Found by** a reading of [an earlier fix](two-clocks-a-week-behind.md).

**How it showed.** In a test, every clock went back a month. `--to-time` was refused, since earlier commits bore the later time out. Once they had expired, it restored commits from after the target.

**Fix.** Before it removes log, expiry stores that verdict as a landmark of its own. It goes with the step, once the log has passed the time that the clock left.

**Test.** `GrossStep.HasNotOnceThoseCommitsHaveExpired`.

**Cost.** A few more listings for each expiry. In a full repository the note may not be stored, since expiry must go on there.

**Still open.** The archive may lack those commits at the step already, because the shard was idle or they had expired. The earlier fix shows why no program can then tell.
Refusing always would end `--to-time` for years after one clock that was far ahead, and clocks that were all behind from the start would still pass.
