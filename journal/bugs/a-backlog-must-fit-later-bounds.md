# The backlog of an attached table must fit its later bounds

- **Found by** the check of the fixes to subscriptions, slots and salvage.
- **How it showed.** While a subscription lagged, the publisher filled a table, deleted the rows outside the bounds, and attached it. The subscription stopped with `23514`. 0.5.0 skipped all those rows in silence.
- **Cause.** Such a backlog is applied only once the table is attached here too.
- **Fix.** None yet. Replace the parent here, and have it copied.
- **Test.** `tests/known_issues/test_open_partition_feeds.py`.
- **Cost.** The subscription stops, and loses nothing.
