# Bugs found through the commands

| What | How it was found | Fix |
|---|---|---|
| `switchover --to` a synchronous standby often failed. The successor left the stream before it claimed, the primary took it out of the sync set, and the claim lost its compare-and-swap | Four tests in `tests/cluster` | A claim that an operator asked for is tried again |
| `compare` told the operator to run it again when a node's page was damaged on disk | The test that alters a page | Damage at the source is a finding, and names the node to resync |
| An idle shard said that its disk would be full in two minutes, from a few seconds of another program's writing | `status` on a busy machine | For the first minute only the node's own log counts |
| A node with a damaged control file exited with "resync this node", but a resync needs the node to run | Overwriting that file | The message says to move the data folder away; the node then clones |
| After `recover-etcd`, one node refused the new record as too old. Restarted nodes had not told their peers which record they held on disk, and the command asked the first node, not the best informed | The test of that command, on 2 busy cores | Nodes report their copy, and the one with the newest rebuilds the record. The test now makes one copy stale |
| With Debian's `pg` 8.8, the JavaScript example ended silently at a failover: it awaited `end()` of a broken connection, which never settles there | `make test` on a fresh Debian 12 | The example does not wait for it |
