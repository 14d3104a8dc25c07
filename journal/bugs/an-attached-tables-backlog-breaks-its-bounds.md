# An attached table's backlog breaks its bounds

- **Found by** the check of the fixes to subscriptions, slots and salvage. It is open.
- **How it shows.** The publisher fills a table, deletes the rows outside its future bounds, and attaches it. A subscription that lags stops with `23514`, and loses nothing.
- **Cause.** The table must be attached here before its backlog is applied, so that the parent does not lack its rows in silence. Then it refuses those rows.
- **Rejected, without a trial.** Leaving them out loses a row that is later updated into the bounds, or any row if the bounds differ here. Admitting them gives wrong answers to queries that skip partitions.
- **Test.** `test_a_table_is_filled_weeded_and_attached` is expected to fail.
