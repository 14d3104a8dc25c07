# After a rollback to a restored folder, the other nodes resync

**Open.** They read all their pages, where a rollback of the running shard lets them rewind. That costs time, and no data.

**Test.** `test_nodes_rewind_after_a_rollback`, which is expected to fail.
