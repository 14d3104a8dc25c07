# A trigger changed the partitions that a cascade was writing

**Found by** the outside checks of tables and of triggers. `ON UPDATE CASCADE` moved a child, whose `BEFORE` trigger created, truncated or indexed the partition that it went to. The row was misplaced, lost or missing from the index.

**Cause.** Locks do not stop their own session. An action marked only the leaf that it read as in use, but routed rows through the whole tree with the catalog that it began with.

**Fix.** While an action runs, the table that declared the key and all under it are in use. Changing one gives `55006`, as in PostgreSQL.

**Test.** `PartitionRulesTest.ATriggerCannot...`.

**Cost.** None.

**Rejected.** Keeping the whole tree in use until the statement ends. That would refuse an `AFTER` trigger that adds a partition, which is safe.
