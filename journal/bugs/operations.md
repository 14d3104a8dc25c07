# Bugs found through the commands

| What | How it was found | Fix |
|---|---|---|
| `switchover --to` a synchronous standby often failed. The successor left the stream before it claimed, the primary took it out of the sync set, and the claim lost its compare-and-swap | Four tests in `tests/cluster` | A claim that an operator asked for is tried again |
| `compare` told the operator to run it again when a node's page was damaged on disk | The test that alters a page | Damage at the source is a finding, and names the node to resync |
| An idle shard said that its disk would be full in two minutes, from a few seconds of another program's writing | `status` on a busy machine | For the first minute only the node's own log counts |
| A node with a damaged control file exited with "resync this node", but a resync needs the node to run | Overwriting that file | The message says to move the data folder away; the node then clones |
| After `recover-etcd`, one node refused the new record as too old. Restarted nodes had not told their peers which record they held on disk, and the command asked the first node, not the best informed | The test of that command, on 2 busy cores | Nodes report their copy, and the one with the newest rebuilds the record. The test now makes one copy stale |
| With Debian's `pg` 8.8, the JavaScript example ended silently at a failover: it awaited `end()` of a broken connection, which never settles there | `make test` on a fresh Debian 12 | The example does not wait for it |
| The survivor of two nodes could never lead: `failover` dropped `--accept-data-loss` when nothing could be lost, and a recorded primary cannot be removed | Reading; then a test that failed | The flag reaches the node |
| `pause` wrote to etcd itself. On an etcd restored from a snapshot, that raised the generation, by which nodes notice the restore | The same | It goes through the best-informed node, unless none answers |
| No alert fired when every node was down, since no metric was left | Writing a test for each rule | A rule on `up` |
| An etcd over its quota answers reads and refuses writes, so all looked well until a failover | Reading etcd's limits; then a test with a small quota | Nodes ask each member for its status and alarms |
| The manual's shared etcd, with users and client certificates, failed with "unexpected answer": its gateway refuses a certificate with a common name | Trying it | The error and the manual say so |
| Under the systemd unit a mounted repository was read-only, and the manual used `jq`, which the package did not bring | Reading the unit; the walk-through on fresh machines | `ProtectSystem=full`; `jq` is recommended |
| An ordinary election logged advice to accept a loss of data, when the winner's claim cut another node's probe short | The logs of `bench/crashes.py` | That probe is not judged |
