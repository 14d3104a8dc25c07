# A node from before a rollback led without its resync

**Found by** the outside check of rollback, on 0.3.0: `compare` then blamed the nodes that had resynced. Only free pages differed.

**Cause.** Only `plan_repair` read `restored_timeline`.

**Fix.** Such a node does not stand, unless a loss is accepted.

**Test.** `Candidacy.ANodeFromBeforeARollbackResyncsBeforeItLeads`.

**Cost.** None.

**Open.** Those nodes resync, where a rewind would read less. A restore leaves free pages blank, so a rewound node would differ from the restored one. Backups would have to keep those pages' positions. Not tried.
