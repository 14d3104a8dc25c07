# The rigs filled their own memory

**Found by** [the rigs of 0.5.0](../rigs-0.5.0.md): two runs of three on one disk ran out of memory before their checks.

**Cause.** The rig keeps four nodes and the repository in memory. [One run](../values-in-order.md) had 37 GiB of archive and runs, 28 of kept files, 14 of bins, 9 of pages, 4 of backup and 3 of log.
The bins [were mended](../slow-spells.md). Only the archive grows without an end, by a GiB in three seconds, since the last step restores from it. The load went on for as long as `compare` took, which was up to 85 s.

**Fix.** Once less than a fifth of the memory is free, the load stops and `compare` ends without it. The result then has `compare_loaded_s`. The earlier phases are what the rig measures, so they keep their load, and a backup of minutes can still fill the memory.
The rig also records each node's memory in each phase. It keeps the logs of a run that failed, or had an unplanned change of primary.

**Considered.** Expiry needs a second backup under load. A repository on the disk would share it with the primary.

**Test.** Small runs by hand, one of them with the threshold forced. **It was not run at 40,000 payments a second.**
