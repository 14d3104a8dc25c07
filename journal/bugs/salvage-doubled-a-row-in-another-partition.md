# Salvage doubled a row that had moved to another partition

- **Found by** reading the fix for attached tables.
- **How it showed.** Outside the history window, a partition was salvaged by its own name after an `UPDATE` had moved one of its rows to another. The row counted as lost, and the command exited 0.
- **Cause.** The look for new keys, any of which may be a lost row's, covered only the partition.
- **Fix.** It covers the topmost table, of then and of today. If that is younger or has no primary key, the doubt stands without a look.
- **Test.** `test_a_row_that_moved_to_another_partition_is_a_doubt`.
- **Cost.** Outside the window, a partition's salvage reads the keys of the whole table, and is unsure as often as the table's own.
