# A whole row passes for a partition's key

- **Found by** the check of the fixes to subscriptions, slots and salvage.
- **How it showed.** Although all partitions have `REPLICA IDENTITY FULL`, deleting a row that is NULL but for its key stops the subscription if another partition has that key. 0.5.0 applied it.
- **Cause.** Under a parent's name, that message has the same bytes as one with only the key.
- **Fix.** None yet. Matching the whole row, as 0.5.0 did, deletes a wrong row in silence, which is worse. The age of the partition's row in `pg_class` could prove that its identity is older than the slot; that was not tried.
- **Test.** `tests/known_issues/test_open_partition_feeds.py`.
- **Cost.** The subscription stops, and loses nothing.
