# Salvage doubled a row whose key was changed

**Found by** reading the code, while fixing its other bugs.

**How it showed.** After `UPDATE ... SET id`, the row was listed as lost, and the statements put it back beside itself.

**Cause.** A key that was gone was taken for a deleted row.

**Fix.** A tombstone says whether its row moved. In the past, `tideline_version` now reports that, and the row is doubtful, since it may have been deleted afterwards.
A copy from the repository cannot see later tombstones, so there a table with both lost and new keys is a doubt, and a new key with a lost row's contents is a difference. Equal contents alone would miss a row that was also updated. A flag on the moved row was rejected: a rewrite loses it, and 0.5.0 sets none.

**Test.** `tests/cluster/test_salvage_doubts.py` and `tests/cluster/test_salvage_migrations.py`.

**Cost.** One more look at each row. Outside the window, up to two scans of today's table, and exit 1 for any table that has both lost and gained keys.
