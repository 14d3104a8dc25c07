# A partition's key was matched as a whole row

- **Found by** the outside check of subscriptions and salvage.
- **How it showed.** With keys only on the partitions, a deletion took a row of another partition whose other columns were NULL. An update that left a large value alone stopped the subscription.
- **Cause.** The publisher announces the parent's identity and sends the partition's. The partition's key was tried only after the whole row had failed to match.
- **Fix.** A change that has the shape of a partition's key is matched by that alone, and only if one row has it. The keys are the publisher's, since the table need not be partitioned here. Going by each partition's present `REPLICA IDENTITY` was rejected, since that may be younger than the change.
- **Test.** `tests/cluster/test_subscription_backlogs.py`.
- **Cost.** One more connection when a table without a key first has such a change. A whole row that is NULL but for its key looks the same, so it too stops the subscription if another partition has that key.
