# No standby serves while a rollback is decided

**The problem.** A standby that is cut off keeps answering from what it has. The leader of a rollback looked once whether all members answered, and then read log, stopped writes and swapped the record.
A standby that was cut off in between went on showing the undone commits, which breaks promise 5. So did one that started during the command, behind a firewall that refuses connections.
Both were known by reading. A frozen process did not show it, since it still gets the fence when it wakes. A trap in the simulation shows it in 16 runs of 16.

**The rule.** A standby lets clients in only with its primary's permission, and a primary that has stopped for a rollback refuses that. The leader has each member close, and then swaps the record that showed the stop.
The primary resumes only after a swap of its own. So if the leader's swap succeeds, nobody has reopened. If the rollback fails, the standbys get their permission when the primary resumes, and nothing needs undoing.

| Option | Why not |
|---|---|
| A later look | It only narrows the gap |
| A pending rollback in the record, which a starting node reads | Somebody must clear it when the leader dies, and 0.6.0 drops it. The primary's stop is already such a mark, with a safe way to withdraw it |
| Serving only once the record names the process | A full etcd would keep standbys from serving, which was a bug once |
| Refusing standbys' streams during the stop | The primary needs them to save its last log, and they would begin elections |
| Leases for standbys | A standby that is cut off would stop serving at all times, and safety would rest on clocks |

**A refused connection.** A stopped node and a firewall look alike. The dry run therefore fetches the processes that the primary has permitted, and the command looks at every node after that.
A member that refuses the leader passes for stopped only if the command saw it so, and the primary has permitted no other process of it since.

**Wrong guess.** The first script for a late starter restarted a standby after the members had closed, cut it off, and expected the rollback to succeed. The restart changed the record, so the leader closed all members again, missed that one, and rightly refused.

**What it replaced.** A second kind of fence after the swap, and the number of the rollback that each node remembered from it.

**Cost.** One more round trip before a standby serves. Standbys end their sessions before the decision in place of just after it, also for a rollback that then fails. A running rollback refuses while a member answers as 0.6.0, which cannot close.

**What no look can tell.** A node whose admin port and peer port both refuse connections from before the command began passes for stopped.
