# After a rollback, a returning node's lost numbers were given again

**Found by** the outside check of the core, before 0.6.0 was released.

**How it showed.** A loss was accepted, and the shard was later rolled back. A lost node then returned, and sequences did not pass the numbers in its log.

**Cause.** The node left its log unread if any rollback was later than it, since a rollback reads the numbers from the archive. But lost log was never archived.

**Fix.** It does so only if the rollback's timeline directly follows that of its log.

**Test.** `test_so_it_does_after_a_rollback_in_between`.

**Cost.** A node that missed both a failover and a rollback reads the log that it gives up.
