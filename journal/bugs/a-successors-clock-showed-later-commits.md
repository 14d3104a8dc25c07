# A successor whose clock was behind showed later commits

- **Found by** reading the fix for a rollback under a slow clock.
- **How it showed.** A client read the primary's clock after its last commit. The next primary was ten minutes behind, and `tideline.as_of` for that time showed its commits.
- **Cause.** A new primary refused only the times up to its predecessor's last commit.
- **Fix.** The stream carries the primary's wall clock and steady clock. So a standby can tell what that clock shows at its own promotion, and refuses the times up to there. The record of a clean stop counts too.
  That record alone would miss a crash and a switchover. Logging the time twice a second would keep an idle shard's log and archive growing.
- **Test.** `test_times_that_a_successors_clock_passes_again_are_refused`.
- **Cost.** A message of 16 bytes for each heartbeat, between nodes that both know it.
- **What is left.** After a crash, a successor that has restarted knows only the commits, and so does one that followed 0.5.0.
  A primary that crashed at its last commit leaves the same disks as one that answered reads for a minute more. [A ceiling of the clock](../clock-ceiling.md) closed that.
