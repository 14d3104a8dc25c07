# Five more states in which writes wait for a witness

**Open.** They are a cost of [the rule about rivals](../keeping-rivals-apart.md), like [these](restart-waited-for-a-witness.md#what-still-waits-and-why-no-fix-exists) and [these](sound-shards-that-look-old.md).
Each was shown on real nodes. Nothing is lost, and the [known issues](../../docs/known-issues.md#writes-stop-until-someone-acts) say what ends the wait.

| State | Expected failure |
|---|---|
| All nodes restart, and a machine that saved writes does not return | `test_a_shard_restarts_unaided_without_its_primarys_machine` |
| All nodes and etcd restart, and any member stays away. That keeps [a region that was left out](a-left-out-region-took-writes.md) from leading | `test_a_shard_restarts_unaided_without_one_machine` |
| The synchronous standbys fail while etcd restarts | `test_standbys_that_are_lost_while_etcd_restarts_can_be_removed`, `test_a_sync_set_that_freezes_while_etcd_restarts_is_replaced` |
| Only two nodes run, the repository is away, and roles must change | `test_two_nodes_change_the_sync_set_without_the_repository` |
| The primary is silent, the repository is away, and [etcd has restarted since the primary noted it](standbys-elected-behind-a-lone-primary.md) | `test_a_failover_needs_no_repository_after_a_restart_of_etcd` |

**Cause.** In each, those who answer cannot rule out that the silent ones hold saved writes that they lack.
