# A failover or a restart waited for a whole copy

**Found by** the outside check of roles, on 0.3.0: beside a node in mid-copy, the winner turned all clients away until the copy ended. The manual admitted the same of a single node that restarts while it grows.

**Cause.** `starts_alone` took a node in mid-copy for one that cannot flush. And a restarted node could not tell that it had been saving alone.

**Fix.** A report says that its node is copying. The record says that the shard is `growing`. 0.3.0 knows neither, and waits as before.

**Test.** `Election.APartnerInMidCopyCanSaveWrites`, `test_a_single_node_that_restarts_while_it_grows_goes_on_and_says_so`.

**Cost.** One field in the record, and one in a report.
