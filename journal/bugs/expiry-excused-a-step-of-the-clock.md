# Expiry made a clock that had fallen behind pass for one that was put right

**Found by** the attack on [an earlier fix](a-backups-clock-decided-a-restore.md).

**How it showed.** Every clock went back a month. `--to-time` was refused, since earlier commits bore the later time out. Once they had expired, it restored commits from after the target.

**Fix.** Before it removes log, expiry stores that verdict as a landmark of its own. It goes with the step, once the log has passed the time that the clock left.

**Test.** `GrossStep.HasNotOnceThoseCommitsHaveExpired`.

**Cost.** A few more listings for each expiry. In a full repository the note may not be stored, since expiry must go on there.

**What no fix can reach.** At the step, the archive may have no commit from the earlier half of the span, because the shard was idle or that log had expired.
Then take two shards. In one, all clocks fell behind. In the other, the primary's was ahead and has been put right. Their logs, repositories and clocks read the same, so any rule treats both alike.
A refusal would end `--to-time` in the second, after one ordinary fault, for as long as its clock had been ahead, which can be years.
And it would not make the first safe: clocks that were all behind from the start leave no step at all.
