# Two lost synchronous standbys could not be removed

**Found by** the outside check of roles, on 0.3.0: after the loss of a zone, each `node remove` failed because of the other lost node.

**Cause.** A new set needs a member that holds all that is saved, and the remaining one was silent.

**Fix.** The remaining one keeps its seat under an incarnation that no process has. It saves nothing and vouches for nothing until it returns, and can be removed in turn.

**Test.** `test_standbys_that_are_lost_together_can_be_removed`, `SyncSet.ASeatThatStandsInForARemovedNodeVouchesForNothing`.

**Cost.** None.

**Failed attempt.** At first any lost member could get such a seat. The simulation then removed the only working standby during a freeze of 0.3 s.
And the tester of this fix found that such a seat still vouched beside a primary on an empty disk. It now needs the primary's log.
