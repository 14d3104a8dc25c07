# The etcd that `cluster up` and `init` run

Whoever can write the shard record can steer a failover, so etcd must not be open, even on loopback. Its
start-up is also part of every test and of the drill's restore time.

**Credentials.** Passwords can only be turned on through a running etcd, so it would be open for a moment, and
its peer port for good. Client certificates hold from the first moment and on both ports. We chose
certificates; the comparison was reasoned, not measured. Passwords remain for an etcd that the user runs.

**Start-up.** A member that is alone still waits for an election. Time from starting etcd 3.4.23 on an empty
folder to its first answer, five runs each, on a 32-core machine busy with other work (load average 86):

| Election timeout | Milliseconds |
|---|---|
| 1,000 ms, the default | 1084, 518, 293, 805, 439 |
| 100 ms | 125, 169, 176, 168, 247 |

A lone member has no peer to mistake for dead, so it gets the short timeout. Three members elect after 400 ms.

**A surprise.** With client certificates, etcd logs a warning for each request through its JSON gateway. Nodes
poll, so that log would grow without end. We run etcd at the level `error`.

**Registering.** On real machines etcd does not run yet when `init` writes the files. The first node could
create the record when it finds none, but then it could not tell a new shard from an etcd that lost its data.
So registering is a second, explicit step, which works once.

**Replacing a machine.** In a shard of three, every node runs a member, so every replacement left etcd one short. The
manual had five steps with `etcdctl`, and nothing said that they were still owed. `node add` and `node replace` now
remove the old member and add the new one, in the order that etcd's manual gives. These were reasoned, not built:

| Option | Why not |
|---|---|
| A new member asks the others whether to join or to found | If they cannot be reached at its first start, it founds an etcd of its own. `etcd_newcomer` says it instead. It names one member only, so the other two can still found a new etcd after a loss |
| Nodes learn endpoints from etcd's member list | They would have to store them, and `etcd_peers` must be current anyway to found a new etcd. The operator copies `shard.toml`, and `status` names the nodes that lack it |
| Add the new member as a learner first | Something must promote it later. It only helps while the old machine still works |
