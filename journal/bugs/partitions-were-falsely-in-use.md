# Changes of partitions gave a false `55006`

**Found by** the second outside check of clients, as a lead. A loop over a table could not give it partitions. A partition's deferred check barred `DETACH` and the parent's `ALTER CONSTRAINT`.

**Cause.** Every use counted, though readers keep the partitions of their snapshot, and a deferred check names the partition's own key.

**Fix.** Only writers bar a new partition, and deferred checks bar neither statement. `DETACH` is still refused under an open query, or if an inherited trigger's events could be lost.

**Test.** `tests/differential/cases/partitions_in_use.sql`.

**Cost.** None.
