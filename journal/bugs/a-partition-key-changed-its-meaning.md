# A partition key changed its meaning in the upgrade

**Found by** the outside check of upgrades. The key had a pattern with the bound `{06}`, which 0.5.0 took for text. After the upgrade, a query by that key missed the rows that 0.5.0 had routed.

**Cause.** The correction of such bounds settles [older indexes](old-indexes-had-outdated-entries.md). Nothing looked at partition keys.

**Fix.** Loading escapes such a bound in a partition key, so it stays the text that it was. A query with `{06}` then differs from the key, and reads all partitions. A new key may not have such a bound, since the two could not be told apart.

**Test.** `test_a_partition_key_keeps_the_meaning_that_routed_its_rows`.

**Cost.** A new key must say `{6}`. A key that takes its pattern from a column, or computes it, still changes if that has such a bound. The changelog says how to check it.

**Rejected.** Moving the rows at the upgrade: some may have no partition, and each move would fire triggers and foreign keys.
