# After `rollback --accept-data-loss` nobody led

**Found by** the tester of the fixes to roles, in [the fix for a copied single node](copy-of-a-single-node-led.md).

**Cause.** The record kept the position at which the old primary had stopped, and no log that ends before that may lead.

**Fix.** `rollback` clears it, and an accepted loss overrides it.

**Test.** `test_a_rollback_that_gives_up_unarchived_commits_leads`.
