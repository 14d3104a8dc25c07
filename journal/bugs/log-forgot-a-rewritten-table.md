# `tideline log` forgot a table that was rewritten

- **Found by** the outside check of getting data back.
- **How it showed.** After `VACUUM FULL` or a change of type, earlier commits showed under "a table that no longer exists", without their keys.
- **Cause.** The log names trees, and the catalog knew only the present one of each table.
- **Fix.** Each table's last 100 trees are stored with the layouts of their keys. Following the labels of rewrites in the log was rejected, since a summary holds only a commit's first 16.
- **Test.** `tests/cluster/test_salvage_migrations.py`.
- **Cost.** One more small write for each rewrite or `TRUNCATE`.

## Rewrites that the node does not know

- **Cause.** 0.5.0 stored no former trees, and 0.6.0 keeps 100.
- **Fix.** `log` reads the newest commits first, so it meets the rewrite before the rows. If that commit changed one table's definition, the trees that it dropped were that table's.
  Otherwise the list says "dropped or rewritten", which is true.
- **Test.** `test_log_names_a_table_that_was_rewritten`.
- **Cost.** Such rows are listed without their keys, whose layout is not known.
