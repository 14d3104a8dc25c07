# Salvage doubled a row whose key was changed

**Found by** reading the code, while fixing its other bugs.

**How it showed.** After `UPDATE ... SET id`, the row was listed as lost, and the statements put it back beside itself.

**Cause.** A key that was gone was taken for a deleted row.

**Fix.** A tombstone says whether its row moved. In the past, `tideline_version` now reports that, and the row is doubtful, since it may have been deleted afterwards.
A copy from the repository cannot see later tombstones, so there it stays a known issue. Looking for equal contents under other keys would read the whole table, and miss a row that was also updated.

**Test.** `tests/cluster/test_salvage_doubts.py`.

**Cost.** One more look at each row.
