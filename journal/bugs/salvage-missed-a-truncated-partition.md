# Salvage missed the rows of a truncated partition

**Found by** the outside check of getting data back. The check of the operator's tools found it again in the comparison of versions.

**How it showed.** After `TRUNCATE` of one partition, half of the cascade did not come back, nor did rows whose keys were used again.

**Cause.** A table counted as emptied only if all its files were gone. So versions were compared across two trees.

**Fix.** Each row carries its partition's file, and versions are compared only within one file. One file that is gone starts the search of truncated referrers. The rows of a detached partition are no longer taken for lost. The cascades of a table without a primary key, which were not followed at all, now are.

**Test.** `tests/cluster/test_salvage_model.py` and `tests/cluster/test_salvage_doubts.py`.

**Cost.** Rows in a new file are read twice.
