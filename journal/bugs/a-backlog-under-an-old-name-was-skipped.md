# A subscription skipped a backlog under an old name

- **Found by** the outside check of subscriptions and salvage.
- **How it showed.** The publisher filled a table and then attached or renamed it, or switched `publish_via_partition_root`. A lagging subscription caught up without those rows.
- **Cause.** A change was passed over if its name was no longer published, although its rows were.
- **Fix.** `Coverage` asks by OID, with the ancestors and partitions. The change goes to the table of the old name if that is kin here too, and otherwise stops the subscription. Each copy stores the OIDs that it read, since its position alone does not tell whether a partition was attached by then. Sending the change to the new name was rejected: a truncation would empty the parent, and a table that was swapped in would keep its old rows.
- **Test.** `tests/cluster/test_subscription_backlogs.py`.
- **Cost.** Four more queries for each such table, and four bytes for each copied partition.
