# An older disk lost archived writes where a machine of etcd was no member

**Found by** the tester of the core, after `node remove` of a node whose etcd stayed, and after `node replace` before the others had the new `shard.toml`.

**Cause.** An election doubted the shard's own etcd only if a silent *member* was named in `etcd_peers`. So it looked at neither the notices nor the archive.

**Fix.** While `etcd_peers` names a node that has left, every member counts as a machine of etcd.

**Test.** `Losses.ThePlaceInEtcdOfANodeThatLeftMayBeAnywhere`, and both forms of the tester's script.

**Cost.** In that state, the waits of the manual's table hold for any silent member.
