# An old snapshot had other partitions than its changes

**Found by** the second outside check of clients. At `REPEATABLE READ`, a transaction altered a parent whose partition had been removed, and read that partition with the new columns. That stored wrong values, or killed the primary. An `UPDATE` also passed over a table that had been attached.

**Cause.** Attaching and removing leave the parent's record alone, and only records were compared.

**Fix.** Both compare the members, and give `40001`.

**Test.** `MixedCatalogTest.APartitionThatLeftOrCame`.

**Cost.** A retry. Plain inserts, and partitions that were newly created, cause none.
