# A change of a table loaded the catalog for each partition

**Found by** the outside check of memory and growth.

**How it showed.** `ADD COLUMN` on 1,825 empty partitions held inserts up for 15 s.

**Cause.** Saving a record outdated the transaction's catalog, and the next partition loaded all of it again. So did each change and each test of a partition's foreign key.

**Fix.** A partition's new record is shown to the statement only when all are saved, or sooner if something locks it, follows a foreign key from it,
or runs a statement. A referenced table hears of all partitions at once. Patching the catalog instead of loading it would still have copied all its maps each time.

**Tests.** `GrowingWorkTest.AChangeDoesNotLoadTheCatalogForEachPartition` counts the loads of sixteen changes.
`AChangeOfAllPartitionsKeepsTheirKeysToOneAnother` has partitions that do look at one another.

**Cost.** None known. There is still one load for each partition that is partitioned itself, or for which the change calls a user's function.
