# An older disk took etcd back to an empty sync set, and writes were passed over

**Found by** the tester of the core. The disk's copy dated from while a primary that was elected alone waited for a standby, and the repository had missed the later writes.

**Cause.** Any member may join an empty set without a notice. The election skipped the matching rule for such a record, and took the repository's silence for a witness.

**Fix.** The rule holds there too: an unheard member and a restarted machine of etcd may hide writes.

**Test.** `Losses.AnyMemberMayHaveJoinedAnEmptySyncSetWithoutANotice`, and the tester's script.

**Cost.** With the shard's own etcd, a primary without a sync set that restarts beside a silent machine waits until that is back or removed.

**Not chosen.** A notice before the first standby joins, which would make every new shard, rollback and forced failover need a third witness.

**Later.** A copy from before the shard's first election still lost writes, and this fix made two plain states wait. [A note of etcd's processes](restart-waited-for-a-witness.md) ended the first and most of the second.
