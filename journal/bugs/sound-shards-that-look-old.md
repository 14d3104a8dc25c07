# Sound shards that look as if etcd had gone back (open)

**Found by** reading [the rule about rivals](../keeping-rivals-apart.md), and then shown on real nodes. In each state writes wait, and nothing is lost.

| State | The run that it cannot be told from |
|---|---|
| With its own etcd, the machine of a rollback's leader restarts while a member is off | That member joined the sync set and saved a write, and the leader's machine is on an older disk |
| Both old standbys fail before the primary has noted a replacement's member of etcd | They elected and saved a write with the new machine as their witness, and that is on an older disk |
| The primary is silent, the repository is away, and etcd's metrics cannot be read | etcd restarted on a snapshot from before the primary went on with other members |
| A copy of the shard has changed members on the original's repository | The shard itself made that change, and its machines went back |
| A repository that was declared lost returns with a later history than the one that was chosen | The shard itself wrote that history after the loss, and its machines went back |

**Not fixed.** In each second run, going on loses a saved write.

**Tests.** `tests/known_issues/test_open_doubts.py`, which are expected to fail.
