# Partitions with unlike keys stop a subscription

- **Found by** the check of the fixes to subscriptions, slots and salvage.
- **How it showed.** With keys only on the publisher's partitions, an update stops the subscription as a missing row if those keys differ, or were changed or renamed since. So it did in 0.5.0.
  A first fix, which asked the publisher's catalog, also stopped at a whole row that is NULL but for its key. 0.5.0 had applied that.
- **Cause.** The message names neither the partition nor its key, and the publisher's catalog has only today's keys.
- **Fix.** PostgreSQL describes a partition just after its parent, before its first change and after each alteration. Those descriptions give every identity that a change can have had.
  If just one row fits any of them, it is the changed one. A shard now sends them too, and the catalog is asked only of a shard of 0.5.0.
- **Wrong guess.** That the stream says nothing of partitions. Leaving today's `FULL` partitions out of the catalog's answer would take an older key for a whole row, and delete another.
- **Test.** `tests/cluster/test_subscription_backlogs.py`.
- **Cost.** One more Relation message whenever a shard's stream turns to another partition.
