# A partitioned parent's newer row gave `23503`

**Found by** the second outside check of clients, as a lead. It took `REPEATABLE READ`. PostgreSQL accepts the child, though only if the parent is partitioned.

**Cause.** The check looked only in the snapshot.

**Fix.** It then looks among the newest rows, and holds the one that it finds. A partition that the snapshot lacks gives `40001`.

**Test.** `NewerParentTest.*`.

**Cost.** A retry, for a new partition.
