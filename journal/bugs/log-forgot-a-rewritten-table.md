# `tideline log` forgot a table that was rewritten

- **Found by** the outside check of getting data back.
- **How it showed.** After `VACUUM FULL` or a change of type, earlier commits showed under "a table that no longer exists", without their keys.
- **Cause.** The log names trees, and the catalog knew only the present one of each table.
- **Fix.** Each table's last 100 trees are stored with the layouts of their keys. Following the labels of rewrites in the log was rejected, since a summary holds only a commit's first 16.
- **Test.** `tests/cluster/test_salvage_migrations.py`.
- **Cost.** One more small write for each rewrite or `TRUNCATE`. Rewrites that 0.5.0 made stay unknown.
