# A default partition took a newer sibling's row

**Found by** the outside check of tables and indexes. At `REPEATABLE READ` a payment landed in the default partition. Its key did not find it, and a retry paid twice.

**Cause.** A writer compared only the partition's own record with the newest. A default's bounds are those of its siblings, so each new sibling stamped it. That missed a default that was detached just then, or that the old snapshot made later.

**Fix.** A write to a default partition gives `40001` if the newest catalog has a sibling's range that the snapshot lacks. The stamp is gone.

**Test.** `OldPartitionsTest.*`.

**Cost.** One pass over the bounds for each such statement, and only while the snapshot has an older catalog.

**Rejected.** Comparing versions of records, not bytes: it misses a default of the transaction's own. Refusing all DDL under a snapshot that lacks any change of the catalog: beside a regular `REFRESH` or `TRUNCATE`, a long migration at that level would never succeed.
