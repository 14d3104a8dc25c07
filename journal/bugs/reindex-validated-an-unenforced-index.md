# `REINDEX CONCURRENTLY` validated a unique index that a partition lacked

**Found by** the outside check of tables and indexes. The index showed as valid, and `ON CONFLICT DO NOTHING` inserted duplicates.

**Cause.** The build filled the partitioned table's own empty tree, and then marked the index valid.

**Fix.** The statement refuses a partitioned table, as `CREATE INDEX CONCURRENTLY` does. Only `ALTER INDEX ... ATTACH` validates such an index.

**Test.** `PartitionRulesTest.ReindexDoesNotValidateAnIndexThatAPartitionLacks`.

**Cost.** None.
