# A rollback that left members out left no mark

**Found by** the outside check of the core, as a lead. A test then showed it.

**How it showed.** After `rollback --without` both standbys, the primary's folder and etcd went back, the standbys returned, and the repository was away. They elected without the later writes.

**Cause.** Only `node add` and `node remove` stored the machine's mark of a change of members.

**Fix.** The first primary after any rollback stores it too, before it takes writes.

**Test.** `test_the_primarys_machine_shows_a_rollback_that_left_the_standbys_out`.

**Cost.** One small file.

**Also tried.** A removal without a primary stores no mark either. One reading took that for harmless, and another did not. The command refused the only attempt, on a pair. Larger shards were not tried, so it is a known issue.
