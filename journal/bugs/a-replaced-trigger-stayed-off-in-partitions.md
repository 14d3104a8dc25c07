# A replaced trigger stayed disabled in partitions

**Found by** the outside check with real applications. After `DISABLE TRIGGER` and `CREATE OR REPLACE TRIGGER`, an append-only table showed its trigger as enabled, and `DELETE` emptied it.

**Cause.** Replacing reset the parent's state, while `follow_triggers` keeps each partition's own.

**Fix.** The statement enables that trigger in each partition too.

**Test.** `PartitionRulesTest.AReplacedTriggerIsEnabledInEachPartition`.

**Cost.** None.
