# One lost or older disk took the shard's own etcd back

**Found by** the outside check of disks and stores, on 0.3.0. Two machines were off in turn, and a third came back empty or older. A stale node led without 100 acknowledged payments.

**Cause.** `serve-etcd` started an empty member as a founder under its old identity, and its vote elected a member that had missed a change of the sync set.
An older disk does the same. The election believed the record whenever at most one member was unheard.

**Fix.** An empty member starts only if a running etcd has an unused place for it, or if most members are empty (`cli/etcd_start`). A member that waits says so on its client port,
since raft takes some HTTP errors on the peer port for its own removal. An older disk cannot be seen, so `doubt_about` treats each restarted machine of etcd as possibly older:
with a machine of etcd unheard, the archive or a node that kept running must vouch for the record, and after all nodes have restarted the election waits for that machine.

**Test.** `tests/cluster/test_older_etcd.py`, `Losses.AMachineThatRestartedMayHaveTakenItsEtcdBack`.

**Cost.** A shard that has one machine of its own etcd down, and then restarts all its nodes, waits for that machine or for `node remove`. Nothing tells that state from the loss.
The first start of etcd takes a second longer, and needs two of its three machines.

**Later.** A frozen node and an archive that missed the writes still lost them. [Notices](older-disk-left-no-witness.md) ended that, and this wait.
