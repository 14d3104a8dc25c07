# An older disk took etcd back to an empty sync set, and writes were passed over

**Found by** the tester of the core. The disk's copy dated from while a primary that was elected alone waited for a standby, and the repository had missed the later writes.

**Cause.** Any member may join an empty set without a notice. The election skipped the matching rule for such a record, and took the repository's silence for a witness.

**Fix.** The rule holds there too: an unheard member and a restarted machine of etcd may hide writes.

**Test.** `Losses.AnyMemberMayHaveJoinedAnEmptySyncSetWithoutANotice`, and the tester's script.

**Cost.** With the shard's own etcd, a primary without a sync set that restarts beside a silent machine waits until that is back or removed.

**Not chosen.** A notice before the first standby joins, which would make every new shard, rollback and forced failover need a third witness.

**Open.** A copy from before the shard's first election, beside a machine that has been off since then. It is the same as a first start on two of three machines, which must work.
The first election now looks at the archive in that state, which saves what was archived if the repository answers (`test_a_disk_from_before_the_first_election...`). For the rest, a first start would have to wait for all three machines.

**What its tester found.** Two plain states now wait: a lone primary that restarts before its new standby is installed, and a shard that starts after `rollback` with one machine off. An older disk would look the same
in both, and the old bug lost writes, so the fix stays. `test_a_lone_primary_restarts_before_its_new_standby_is_installed` is expected to fail.
