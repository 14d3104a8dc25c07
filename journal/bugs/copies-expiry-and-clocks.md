# A copied shard, expiry and a stepped clock (0.2.1)

| Fault | Why the argument missed it | Why the checks missed it |
|---|---|---|
| A copy of a whole shard took over the repository, and its expiry deleted the original's backups | "A repository refuses any other shard" equated a shard with its id, and "the newest timeline wins" assumed that one etcd hands out all timelines. A copy has the id and an etcd of its own | Every test made a second shard by `init` or by a restore, which give a new id |
| Expiry removed the backup under a running restore | "Expiry takes nothing that is needed" listed only writers as having needs | Restores took milliseconds in tests, and the torture run restored after its load, when nothing expired |
| Seven backups by hand erased the recovery window | The setting counted backups, while the operator thinks in days. Nothing promised a window, so nothing argued for one | The test of the schedule asserted that a manual backup *was* expired at once |
| Expiry removed log that a stopped replica needed | I12 was argued for the nodes' disks. The archive was taken for a spare copy, though a replica reads it whenever its primary's log begins too late | No test expired while a member was down |
| `--to-time` left out commits after a clock had been ahead | "Every commit before the first that is later" was exact, and so never questioned; it is the user's meaning only while times rise | The one test with a step went backwards, and asserted the cut as it was |
| Scheduled backups stopped for as long as the clock had been ahead | The schedule remembered its last turn as a high-water mark | No test moved a node's clock |

Siblings, fixed with them: a copy of an *idle* shard, which no position in the log tells from a successor; a copy brought up by
a forced failover; a forced failover of the original, which would have fetched the copy's log from the archive; two timelines of one number, of which `--timeline` picked one by chance; a clock that is behind; a turn that
a wrong clock took early being skipped when it really came; leases and the window judged by one machine's clock alone; and a
chunk's name that owes its time to an abandoned history.

The first `backup claim` kept only the claimant's history, from which a copy of an idle shard descends. Its test failed, but
the failure went unread for half an hour. A claim now names the timelines that it dismisses.

Rejected: a heartbeat record in the log. It would serve as proof of life and of an idle time in one, but an idle shard's log
would move for ever, every failover would have a tail to rewind, and 0.2.1 knows no such record.

Still open: a copy that runs only while the original is down cannot be told from it, and a copy of running processes writes the
same timeline. A clock step that leaves the log's times in order, because nothing was committed around it, cannot be seen.

The copy of running processes has no test, and none was attempted. A second start from the same files draws a new incarnation, so it is the case that is
[already refused](../../docs/operations.md#add-remove-or-replace-a-node). `fork` copies one thread only. That leaves a hypervisor's snapshot, or a tool that restores a process from its memory, and the tests have neither.
Nor is there a fix: the clone has every secret and every number that the original has drawn.
