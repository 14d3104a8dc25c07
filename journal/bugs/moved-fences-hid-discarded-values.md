# After a fence had moved often, `discarded` showed no values

**Found by** the tester of [the fix that moves fences](deleted-key-stayed-as-a-fence.md), which caused it. Two of 21 discarded rows were listed as `touch`.

**Cause.** The lister kept an entry for each low fence that a leaf had had, and looked past only 16 stale ones.

**Fix.** A leaf's former entry goes when it is noted again.

**Test.** `CommitRows.AKeysLeafIsFoundHoweverOftenItsNeighboursFenceHasMoved`. Its first form failed with the fix too, in its set-up: one of its fences was shorter than a key, and so did not move.

**Cost.** A second entry in memory for each leaf that a rewind lists from.
