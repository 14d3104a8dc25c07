# A forced failover undid a rollback

**Found by** following a lead. The restored node had not started, and `failover --accept-data-loss` made a node of the old history the primary. It spoke only of writes that might be lost.

**Cause.** An accepted loss waived the rule that a node from before a rollback does not lead.

**Fix.** It is refused unless a node or the archive has the new history. The refusal advises a rollback to another node. `--without-repository` still goes on, since nothing else is then left.

**Test.** `test_a_forced_failover_does_not_undo_a_rollback`.

**Cost.** A second restore, if the restored node is lost before it has archived anything.

**Sibling.** Where it does go on, the restored node came back by replay alone, with the free pages that its restore had left blank, and `compare` failed. The tester of the operator's tools found that.
It now resyncs: `Planning.ARestoredNodeResyncsIfItsRollbackWasUndone`.
The tester of this fix found that the command then said nothing of the rollback. It now does, before it asks: `test_a_failover_without_the_repository_says...`.
