# A shard that follows

**Problem.** After the loss of a site, the other took writes only after seven steps and five refusals. Far members of one shard share its etcd and its flow
control, so they can outvote or slow the primary. A restore takes as long as the database is large.

## Choices

None of the rejected options was built. They were judged by reading the code.

| Question | Rejected | Chosen |
|---|---|---|
| Who reads the archive? | An elected node, which streams to the others. It fetches each byte once, but needs a leader without a timeline, and every rule of the election assumes one | Every node. It needs no election, and costs a download for each node |
| Whose id? | A new one, as after a restore. The old site could then never return by rewind, and the backups would be another shard's | The same. The promoted shard archives where it read |
| How is it promoted? | A record that names a primary, and then an ordinary election. Any node could win that, and its checks for an old etcd refuse while a member is down | A forced failover, whose claim is the swap that ends the following |
| What does a delay hold back? | Replay. The log would be safe at the far site sooner, but a restart must replay to the ceiling, and the position of a pause would need storing | The fetch. A node's log is exactly what it may show |
| Where do given numbers wait? | In the leader's folder, as for a rollback. There the others must rewind from it first; here one could lead without them | In the shard's record, until a primary has saved their passing |
| Blank free pages (I1) | One backup for all nodes, named in the record. It expires before the next node is added | Each folder notes its backup. At a promotion, a node with another than the leader's resyncs |
| Expired log | Filling anew unasked. All nodes would drop the site's only data at once | The node serves on, says so, and waits for `resync` |

## What reading the code turned up

- A standby tells its primary which old rows it needs. A follower cannot, and gets a second of log at once, so any query that spans such a burst could be overtaken.
  It now reads the horizon of clean-up from the log ahead of replay, and holds replay back there.
- With the same id, a first primary sets no password, so the new site's own `passfile` would never have worked. Its superuser's password counts while it follows, and is stored at the promotion.
- The time of the last commit makes an idle shard look late, and the time of the last look makes a lost one look current. The lag goes by commits and by the primary's pulses.

## Measured

One run each, with both shards and the load on four cores of a shared machine, and all folders in memory. There was no distance between the sites, and no bucket.
The lag is the age of a row that was rewritten every 50 ms, as read on the follower. Every node of the first shard was then killed.

| 20,000 payments a second | Nodes | Median lag | Worst lag | `promote` until writes |
|---|---|---|---|---|
| Without receipts, for 15 s | 3, and 5 that follow | 0.49 s | 0.94 s | 4.1 s |
| With receipts of 7 KiB, for 8 s | 1, and 2 that follow | 0.24 s | 0.43 s | 4.1 s |

Four of those seconds are the wait for the old primary to answer the fence.
