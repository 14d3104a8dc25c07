# A foreign key's action on partitions deleted children, or gave them to another parent

**Found by** the outside check of tables and indexes. An invoice moved to another year, where a trigger renumbered it, and its lines went to another customer's. A move out of a middle level deleted the children. `SET DEFAULT` wrote NULL.

**Cause.** A move was reported with its erasure, before the new partition's triggers had run. One that left the referenced table passed for a deletion. And an action took its default and its role from the child's partition.

**Fix.** Keys hear of a move once the row is stored. Leaving a referenced middle level gives `0A000`, as in PostgreSQL. An action has the default and the owner of the table that declared the key.

**Test.** `PartitionRulesTest.ChildrenFollow...`, `ARowCannotLeaveAMiddleLevel...` and `AnActionHasTheDefault...`.

**Cost.** None.
