# A slow election passed for a step of the clock

**Found by** the torture run, seed 27302. With every clock true, a restore to a time just after a failover was refused: "the primary's clock was stepped". Nothing was restored wrongly.

**Cause.** The search takes a chunk's latest time from its name, and placed that time at the chunk's start. Here it belonged to the record that began the new timeline, four seconds after the last commit in the same chunk.
So that commit seemed to follow a later time.

**Fix.** Before it refuses, the search reads that chunk and finds the record that has the time.

**Test.** `Times.ASlowElectionAfterTheLastCommitIsNoStep`.

**Cost.** One more chunk is read, only where the restore was refused before.

**A wrong guess** was that a paused node had logged a time that it had read before the pause.
