# After a rollback, a returning node's lost numbers were given again

**Found by** the outside check of the core, before 0.6.0 was released.

**How it showed.** A loss was accepted, and the shard was later rolled back. A lost node then returned, and sequences did not pass the numbers in its log.

**Cause.** The node left its log unread if any rollback was later than it, since a rollback reads the numbers from the archive. But lost log was never archived.

**Fix.** It does so only if the rollback's timeline directly follows that of its log.

**Test.** `test_so_it_does_after_a_rollback_in_between`.

**Cost.** A node that missed both a failover and a rollback reads the log that it gives up.

## A rollback that itself accepted the loss

**Found by** the outside check of the core. The archive lacked the last commits, and `rollback --accept-data-loss` gave them up. The other nodes returned with that log, cut it unread, and 400 of 500 invoice numbers were given twice.

**Fix.** With that flag a rollback skips one timeline's number, as a failed election does. So it no longer follows any log directly. The test is `test_so_it_does_after_a_rollback_that_accepted_the_loss`.

Since 0.7.0 [the list of breaks](../list-of-breaks.md) says what was unread, and a number is skipped only while 0.6.0 may run.

**Not chosen.** A new field in the shard's record, which 0.5.0 would drop. Reading the log after every rollback, which would slow the usual one.

**Cost.** After such a rollback each other node reads the log that it gives up. If that timeline is later lost as a whole, sequences leap once more.
