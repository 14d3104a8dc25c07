# Bugs in roles and elections

| What | How it was found | Fix |
|---|---|---|
| A switchover to a sync standby mostly failed. The target left its stream before it claimed, the primary took it out of the sync set, and the claim lost its compare-and-swap | `tests/cluster/test_roles.py` | A claim that an operator asked for is tried again |
| After etcd was lost, nodes that had run for under a second could not find each other: the copy of the shard record was written once a second | `tests/cluster/test_local_shard.py` | The copy is written whenever the record changes |
| A switchover to a node that had just begun to serve was refused, since the primary had not heard yet | `tests/cluster/test_backup.py` | The primary waits for the next reports |
| `failover --accept-data-loss` on the last node left waited a minute and failed, although the node was elected | `tests/cluster/test_failover.py` | It reports the election, and what the node still waits for |
| Idle shards forecast a full disk within minutes, from other programs' bursts | Watching `status` | In the first minute only the node's own log counts |
| A two-node shard never recovered when the winner's only partner had to rewind or resync: it needed that node's flush to be recorded, and that node could copy only from a recorded timeline | The simulation, at seed 3,018,866 | Such a winner starts alone, and lets clients in once the partner has caught up |
| If a primary that had started alone became unusable, nobody else would stand | The simulation, at seed 83,766 | Any node may lead once it has heard that primary |
| 200 nodes starting on a busy machine kept etcd too busy with handshakes to answer | `bench/many_shards.py` | Patience follows etcd's latency, and waiting nodes read less often |
