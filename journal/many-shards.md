# Looking after many shards

With forty shards, an upgrade was two hundred restarts by hand, `status --all` showed a dead shard's last primary and exited with 0, and a leaked key could be replaced only by stopping the shard.

## Restarts

`status --wait` between restarts is not enough. It passes if the hook restarted nothing, or returned before the node stopped. So `restart` waits for another run of the node.
The pid does not show that in a container, so nodes now report their incarnation. It then waits until every standby has replayed what was saved when the node came back, and the record seats the new incarnation.

The usual `{}` in a hook would paste a name from etcd into shell text. Names go through the environment instead.
The command switches over itself, since a hook may kill the node. It keeps no state: `--only` goes on after a stop, and in a fleet `--from`. With `--release`, the same command can simply be run again.

A fleet is a folder of the folders that `init` wrote. One authority and one token for all shards would be simpler, but every node holds its shard's secrets, so one stolen machine would open forty shards.

## A drain that does not stop payments

| `switchover --drain 30s` | Payers pause for |
|---|---|
| Close the doors, and then wait, as a pooler's pause does | The longest open transaction |
| Wait for a moment without any long transaction | Nothing, but under steady long transactions that moment never comes |
| **Wait for those that were open, and then close the doors** | Only a long one that began meanwhile |

These were reasoned, and only the last was built.

## Dead shards

etcd's record does not say whether the primary lives, and other shards have other credentials. A heartbeat in etcd would say more, but costs every shard steady writes, and nodes of 0.4.0 would look dead.
The first version called the recorded primary with no token, and took a refusal as a sign of life. A bare connection would not do, since a frozen process accepts one.
But a process that runs and does not lead passed too. So health checks [now need no token](admin-port.md), and the command asks those of every member.
It still exits with 0, as `status` always does when it can report.

## Keys

| Option | Rounds | Verdict |
|---|---|---|
| New keys under the old authority | 1 | Nothing is revoked, so a leaked key still works |
| A new authority, signed by the old | 2 | The authorities that `init` made allow no intermediate one |
| **Trust both, use the new, drop the old** | 3 | Chosen |

A round that is installed before the last has reached every node cuts the shard apart. So each round first asks every node which certificates it and its etcd have loaded.
Nodes already knew when those end, and that tells the rounds apart. Clients and gateways cannot be asked.
