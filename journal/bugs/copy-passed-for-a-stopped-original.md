# A copy that ran while the original was down took over the repository

**Found by** the review of copied shards, and shown by the outside check of backups on 0.3.0.

**How it showed.** A drill on copies of the nodes' folders emptied a table, took a backup and expired the original's. A restore then gave the drill's state.

**Cause.** Only a running original could raise the conflict. All that a node stored, the copy had too.

**Fix.** A node notes its folder's inode and time of birth, and its machine's id. If they have changed, it has moved, until a member that has not moved
answers it. A primary that has still moved raises the conflict against its predecessor: expiry is refused, and a restore needs `--timeline`, until `backup claim`.

**Test.** `tests/cluster/test_moved_shard.py`.

**Cost.** A shard whose nodes all move at once needs one `backup claim`. So does a shard of one node that moves. One small file for each node, and one byte in a pulse and in a reply.

**Still open.** A copy of whole disks that keeps `/etc/machine-id` has nothing by which a process could tell, and neither has a copy of memory. Nor has a copy of folders in which only 0.3.0 has run. Addresses of network cards were rejected as a sign, since containers get new ones at each start. Stopping the archive of such a shard was rejected too: a false alarm would then stop payments.

In the first form a node in an empty folder counted as not moved, and so vouched for the copy that it joined. The attack on the fix found that. Such a node now takes its state from the members.
It also found that a copy which a forced failover brought up claimed the repository by itself, and took that for an operator's word. A shard that has moved now makes no such claim, and so
archives nothing until `backup claim` if it lacks archived log. Test: `CopiedShard.WhoseNodesHaveAllMovedClaimsNothingByAForcedFailover`.
