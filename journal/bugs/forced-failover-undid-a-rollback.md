# A forced failover undid a rollback

**Found by** following a lead. The restored node had not started, and `failover --accept-data-loss` made a node of the old history the primary. It spoke only of writes that might be lost.

**Cause.** An accepted loss waived the rule that a node from before a rollback does not lead.

**Fix.** It is refused unless a node or the archive has the new history. The refusal advises a rollback to another node. `--without-repository` still goes on, since nothing else is then left.

**Test.** `test_a_forced_failover_does_not_undo_a_rollback`.

**Cost.** A second restore, if the restored node is lost before it has archived anything.

**Sibling.** Where it does go on, the restored node came back by replay alone, with the free pages that its restore had left blank, and `compare` failed. The tester of the operator's tools found that.
It now resyncs: `Planning.ARestoredNodeResyncsIfItsRollbackWasUndone`.
The tester of this fix found that the command then said nothing of the rollback. It now does, before it asks: `test_a_failover_without_the_repository_says...`.

**Both held only until the restored node had started,** as the tester of the operator's tools found. Its first election takes the next timeline, and both compared the newest with the rollback's.
The warning now asks whether every node that answers is from before the rollback, and the resync whether the node's history has the rollback at all.
That tester also found a third form: an older node leads on the new history from the archive, so nothing is undone, but its free pages are not the restored ones. The restored node rejoined by replay, and the page check later made it `unusable`.
Such a primary now records its own timeline as the one that all must copy, which costs each node a resync: `test_the_restored_node_copies_the_pages_of_an_older_one_that_was_forced_to_lead`.
