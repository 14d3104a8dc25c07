# A stall of the watcher passed for the silence of the watched

**Found by** the search for the cause of one failure of `CopiedShard.GainsNothingByAForcedFailover` under ThreadSanitizer.

**How it showed.** With eight copies on one core, the test failed once in 38 runs: the copy claimed the repository 0.9 s after its start.

**Cause of that failure,** as far as its log shows. The test stopped the original's pulses and began them again with a longer interval. A call to a folder that is stopped goes on in
the background, so an old pulse, with its interval of 50 ms, could land afterwards. A node never does that, since each start opens a timeline.

**The bug beside it.** Silence was the time on the steady clock since a pulse last changed. After an outage of the repository, or a stall of the copy, the first look
found that time passed, though the original had had no chance to pulse. A copy that a forced failover had brought up then claimed the repository. Expiry judged old primaries,
backups' leases and readers' leases in the same way. A copy that was refused also removed the pulse of an original that was late.

**Fix.** Only time spent watching counts, and a look adds at most one interval. Only an admitted primary removes pulses. A reader lets its last renewal finish before it removes its lease;
one that landed late held expiry for 15 minutes.

**Tests.** `CopiedShard.TakesNoTimeInWhichItWasHeldUpItselfForSilence`. In the repository's tests, stopping an archiver, a runner or a primary's pulses now waits for abandoned calls, no lease depends on
the machine's speed, and a copy looks only once for each pulse of a running original.

**Cost.** On a slow repository, archiving resumes later after a forced failover.
