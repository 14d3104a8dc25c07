# A whole row passes for a partition's key

- **Found by** the check of the fixes to subscriptions, slots and salvage.
- **How it showed.** Although all partitions have `REPLICA IDENTITY FULL`, deleting a row that is NULL but for its key stops the subscription if another partition has that key. 0.5.0 applied it.
- **Cause.** Under a parent's name, that message has the same bytes as one with only the key.
- **Fix.** It [came later](partitions-with-unlike-keys-stop-a-subscription.md). Matching the whole row, as 0.5.0 did, deletes a wrong row in silence, which is worse. The age of the partition's row in `pg_class` could prove that its identity is older than the slot; that was not tried.
- **Test.** `test_a_whole_row_is_found_though_another_partition_has_its_key`.
- **Cost.** The subscription stopped, and lost nothing.
