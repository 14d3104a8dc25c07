# Partitions with unlike keys stop a subscription

- **Found by** the check of the fixes to subscriptions, slots and salvage.
- **How it showed.** With keys only on the publisher's partitions, an update stops the subscription as a missing row if those keys differ, or were changed or renamed since. So it did in 0.5.0.
- **Cause.** The message names neither the partition nor its key, and the publisher's catalog has only today's keys.
- **Fix.** None yet. A guess at the key could change a wrong row.
- **Test.** `tests/known_issues/test_open_partition_feeds.py`.
- **Cost.** The subscription stops, and loses nothing.
