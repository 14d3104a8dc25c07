# A quick restart of etcd went unnoted for ten seconds

**Found by** the simulation. etcd restarted between two reads, and 2.6 s later three of five nodes failed. The primary never let the last standby save writes.

**Cause.** With three members silent, only the note of etcd's processes [rules a rival out](../keeping-rivals-apart.md). The primary looked at once after a failed read, but otherwise only every ten seconds.

**Fix.** It also looks when an answer of etcd came over a new connection. Looking every second would fetch each member's metrics ten times as often, for every shard.

**Test.** `Roles.ARestartOfEtcdThatFailsNoReadIsSoonNoted`.

**What remains.** The primary reads once a second. If the nodes fail sooner after the restart, nothing can show that etcd kept its data, and writes wait for one of them.
