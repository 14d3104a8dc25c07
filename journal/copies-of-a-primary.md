# What can show that a primary is a copy, or has lost its last log

0.4.0 left four ways open in which something goes back in time unnoticed. This entry says which could be closed, and proves it of the others.
Each proof gives two runs that look the same to whoever must decide. In one the guarantees make it go on, so it goes on in the other too.

## A single node after a crash: fixed

A single node's last commits are on one disk. The archive trails them, and etcd learns the position only at a clean stop. So after a crash an older copy of the folder led without them.
Damage in the last second and a half of log had the same effect: the control file does not vouch for that yet, so it passed for a torn tail. One changed byte in an acknowledged payment made it vanish in silence.

A primary that saves on one disk now stores each position in a mapped file in memory, before that counts as saved (`node/roles/saved_mark.h`). That is one store for each flush, and no system call.
No node leads while its log ends before that mark, until `failover --accept-data-loss`. The tests are in `tests/cluster/test_single_node_copies.py`.

| Question | Chosen | Not chosen |
|---|---|---|
| Where | `/run/tideline` if that is in memory and the user may write there, else `/dev/shm/tideline-UID` | systemd's or a login's variables, which a copy that is started by hand would lack. A file on a disk: a store into it can wait for the disk, and raises `SIGBUS` on a full btrfs |
| Its name | The shard, the node and its peer port | The folder, as a copy has another. The timeline, as the shard's own etcd may go back with the folder |
| When it goes | Once a standby saves writes, or an etcd on another machine has the clean stop. The later mark on disk [outlives that stop](bugs/a-clean-stop-removed-the-only-witness.md) | With the service: the unit has `RuntimeDirectoryPreserve` |
| If it cannot be made | The node waits, and says why | Going on without it |
| A durable mark | | A second sync for each flush, and on the same disk it would be copied with the folder |

## A single node after a reboot: no fix exists if all its disks go back

0.6.0 closed the cases of [an older folder alone](bugs/single-node-led-on-an-older-folder.md) and of [a damaged last flush](bugs/damaged-last-flush-passed-for-torn.md).

In run A the node saves up to position *p*, and the machine loses power. In run B the folder is copied at *p*, the node acknowledges one more commit, the machine loses power before that is archived, and the copy is put in the folder's place.
Memory is empty in both. The folder has the same bytes, and if whole disks were copied, so has every disk. etcd and the repository hold the same, since neither is on the commit path.
The node must lead in A, or no single node would survive a power cut. So it leads in B.

The only way out is that something outside the machine stores each commit's position before the client hears of it. That is a standby.

The same holds for damage. In A the power fails during a flush, and one sector keeps its old bytes. In B that flush is acknowledged, the power fails, and the sector then returns to those bytes. The disks are equal.
This proves it of the last flush, as long as a commit takes one sync. A second sync before each answer would cover that flush too, and double the disk's share of every commit's time.

## Damage before the last flush: fixed

The proof does not cover the earlier flushes of the last 1.5 s, which the control file does not vouch for yet. One changed byte there, after a reboot, dropped that commit and all later ones in silence.
We first guessed that a fix needs a new kind of record, and a scan of 32 MiB past the end at each start. It needs neither.

While a primary saves on one disk, each flush also writes the position that was durable when it began (`log/flush_mark.h`). No node leads while its log ends before that, by the same check as for the mark in memory.

| Where the mark goes | Verdict |
|---|---|
| A record in the log | 0.4.0 takes an unknown kind for damage, in the stream and the archive too. Past a bad record it must be searched for among users' bytes |
| The padding after a flush's end | It is free, but the next flush overwrites it, and may be torn before its own mark lands. One bad sector takes several small flushes together with their mark |
| The control file | Two more syncs for each flush |
| **The segment's header** | Chosen. One more block for each flush, submitted with the log's and under the same sync. No user's byte gets there, nothing is searched, and neither the stream nor the archive carries it |

Only the last was built. A primary with a synchronous standby writes no marks.
On a crowded machine, one client's median commit on a single node took 910, 814 and 1,136 µs, against 841, 1,035 and 986 µs under 0.4.0. That noise hides the cost.

No power cut raises a false alarm: flushes run one at a time, so a mark is true before it is written, whichever sectors land. Recycling writes a new header. A mark past a cut has an older timeline than the log that follows the cut.
The mark shares the header's sector, so garbage there fails the header's own checksum. If that sector or the newest file goes back in time together with the log, that is the older copy of the proof above.

Opening could simply fail at such a mark. The node would then be `unusable`, and a restore would also give up the intact log that is not archived. So it opens and waits, and `failover --accept-data-loss` keeps all before the damage.

## A primary that is cloned with its memory: no fix exists

The clone has every key, every random state and every open connection of the original. Let the synchronous standbys be *s* and *t*.

- In run A there is no clone. *t* and etcd fall silent, and the primary saves a write *x* with *s*. It must, since commits go on without etcd and with either standby.
- In run B there is no clone either. *s* and etcd fall silent, and the primary saves another write *y* with *t*, at the same position.
- In run C the machine is cloned at that moment. The original reaches only *s*, and the clone only *t*.

The original and *s* see exactly what they saw in A, and the clone and *t* what they saw in B. So both writes are acknowledged, and no later log holds both.
Fresh random numbers do not help, since A and B may draw any. A machine that is put back with its memory is the same, with the two halves one after the other.

The root is that the two ways to save a write, the primary with *s* and the primary with *t*, share only the primary. Every way out makes them share something else, or looks outside:

| Way out | Why not |
|---|---|
| Both standbys must flush | Every stall or loss of a standby stops commits, and for good while etcd is away |
| One standby counts, and etcd moves that right | The same for that standby |
| Each clone must win a swap in etcd once it misses a standby | Run C has acknowledged both writes within one round trip, before either misses anything |
| Two of four standbys must flush | The clones split them two and two. It takes three of four, so two zones' round trips for each commit, and three nodes could lose none |
| The hypervisor's generation id | Debian 12's kernel only reseeds its random numbers from it, and tells no process. A tool that restores a process changes none |
| Standbys compare their logs | That finds the split afterwards, when both writes have been acknowledged |

So the guarantees assume that no running machine is cloned or put back with its memory. It was not reproduced, for want of a hypervisor.

## An etcd that is put back with its memory: real, and no fix exists

`shard/continuity.h` takes an unchanged start time of etcd's processes as proof that they have forgotten nothing. To try the lead, a relay kept repeating etcd's first `/metrics`, which is what such an etcd would show.
Five nodes ran with the repository away. The sync set moved from n2 and n3 to n4 and n5, and a payment was saved. Then all nodes stopped, etcd went back, and n1, n2 and n3 started.

| etcd shows | n1's disk | Outcome, in one run each |
|---|---|---|
| The same process | Lost | **n2 led without the payment** |
| The same process | Kept | All waited, since n1 knew a newer record |
| A new process | Lost | All waited for n4 and n5, or for the repository |

The first row is run B. In run A the sync set never moved, etcd ran on, n4 and n5 are down, and n1 lost its disk. That is within the assumptions, so a primary must be elected; waiting there was [a bug](bugs/restart-waited-for-a-witness.md).
The three nodes have the same disks in both, and etcd has the same memory, so it gives the same answers. Only its clock differs, and the guarantees allow wrong clocks.

Without continuity both runs would wait, but only until the repository answered, and that missed the payment too. So removing it would cost A its progress and not save B.
The guarantees already assumed that etcd keeps what it has acknowledged. They now also say that this breach is not noticed.
