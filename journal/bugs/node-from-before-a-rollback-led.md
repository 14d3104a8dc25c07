# A node from before a rollback led without its resync

**Found by** the outside check of rollback, on 0.3.0: `compare` then blamed the nodes that had resynced. Only free pages differed.

**Cause.** Only `plan_repair` read `restored_timeline`.

**Fix.** Such a node does not stand, unless a loss is accepted.

**Test.** `Candidacy.ANodeFromBeforeARollbackResyncsBeforeItLeads`.

**Cost.** None.

**Since then,** the nodes of a running shard [rewind](../rollback-as-a-rewind.md). They still resync from a restored folder.
