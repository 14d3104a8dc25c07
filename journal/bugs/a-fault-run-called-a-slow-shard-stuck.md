# A fault run called a slow shard stuck

**Found by** a run of `make test` on two cores, while other work filled the rest of the machine.

**How it showed.** `test_promises_hold_under_faults` failed with `stuck` in its first two cases. The status that it printed showed a whole shard.

**Cause.** After an episode, the driver looked for a whole shard in turns of 1.5 s. Only a `status` that began and ended within one turn counted. There each took 2.7 s, so none ever did.

**Wrong guess.** The disk was busy, so it was blamed first. With the data in memory, two cases failed again; their output was not kept.

**Fix.** A turn now lasts until one fresh `status` has ended. The shard must still be whole and take a write, and the patience is still 120 s. The product did not change.

**Test.** Those two cases, which then passed on the same two cores.

**Cost.** None.
