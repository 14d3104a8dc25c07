# The leader of a dead rollback claimed the repository

**Found by** the outside check from a record.

**How it showed.** A restore exited 0 with 1 of 200 payments.

**Cause.** The leader died after the decision, and the shard went on from a restored folder. On its return it finished its rollback, and claimed the
repository for it.

**Fix.** It claims only while etcd still names its timeline.

**Test.** `test_a_leader_that_returns_too_late_leaves_the_repository_alone`.

**Cost.** A read of etcd.
