# Bugs found by the torture run

## In Tideline

| What | How it was found | Fix |
|---|---|---|
| A deposed primary hung for ever in `catching_up`. The background checkpointer held some pages' write turns while it waited for a standby. A backup's spread checkpoint queued for the same turns, and the role thread waited for that backup before it would stop the checkpointer | `stuck`, seed 3002: a primary was cut off 0.2 s into `backup create --checkpoint-spread`. The saved stacks showed the cycle | Interrupting the cache stops the checkpointer too; `AStopOrAnInterruptEndsACheckpointThatQueuesBehindTheSweep` |
| A stopped checkpoint that queued for those same turns did not end until the log was saved or the cache closed | `NoPageOnDiskIsPastTheCeilingAndRedoStaysBehindSaved` hung under the address sanitizer on a busy machine | The wait for a turn hears the stop |
| A node became `unusable` after a power loss. A spare log segment was renamed into the bin and then shortened, with no sync of the folder between. The rename was undone and the truncation kept, so a short segment was back in the chain | `crash`, `needless resync`, seed 3004, eight minutes after the bin was added. The file's header named 2 MiB and it held 12 KiB | The bin syncs the folder before it shortens a file. Only the torture run covers this |
| A torn page passed as whole, so replay skipped it and a node served a stale catalog row, even as primary. Catalog rows end in their own CRC32C. All such values of one length add the same to a page's CRC32C, so a new header over an old sector still matched. Users' values with such a trailer would do the same | `pages differ`, `unexpected error`, then `needless resync`; seed 3307, once in almost four hours. Page 16 differed after a tearing power loss, yet the other nodes accepted the checksums of this node's edits to it, so the checksums collided. The torn sector itself was not recovered | A stored page's header also covers a CRC-64 of its body (page version 2); `ATearIsNoticedThoughTheStaleBytesCarryTheirOwnCrc` |
| `resume` failed although etcd and the shard were well. It had just been changed to write through the first node, and that one was cut off from etcd | `command failed`, seed 45001, within half an hour of the change | The command writes to etcd itself, unless a node knows a later record; `test_pause_works_though_the_nodes_cannot_reach_etcd` |
| `compare` called pages damaged that were sound. A power loss had undone their writes, and patches were going to mend them. It excused such a page only while log was left to replay, and on an idle node none was | `pages differ`, seeds 47002, 47202 and 48201, soon after patches were added. Each followed a power loss on a node that had been idle | The excuse lasts until the redo pointer has moved; `Patches.AComparisonExcusesATornPageThatAPatchWillMend` |

## In the torture run itself

Each of these was first reported as a violation, and traced to the harness before anything was changed.

| Report | Cause | Change |
|---|---|---|
| `stuck`: a rewound node replayed 2 MB/s (seed 100) | The shim read the old bytes of each write with direct I/O, one write at a time, on a disk that others kept busy. The stacks showed every evictor waiting for the shim's lock | The shim drops `O_DIRECT` and real syncs, since its journal decides what survives. Every third seed runs one node without it |
| `command failed`: a restore to a time was refused (seeds 200, 1100, 1201) | No later commit was archived yet. The manual says that there must be one | The run waits until the restore plan shows a later commit |
| `needless resync` (seed 1100) | After an empty disk the node made its data folder anew. The shim journaled that, but not the sync of the parent, which is outside the folder. A power loss half a minute later removed the whole folder | An empty disk is an empty folder |
| `log deleted` (seeds 1101, 1302, 1401, 3000) | A replica flushed more, and was restarted, between two statuses. The checker held the deletion against its last report | A replica that ended is bounded by the primary's log end in the following status |
| `needless resync` (seed 3001) | `status` reads a node's pid after its report. A restart in between made an earlier, excused resync look new | A rejoin counts when the node's `last_rejoin` changes |
| `log deleted` (seed 4100) | The observer listed a log folder while the driver was emptying that disk | A listing counts only if the same process runs in the next status |
| `wrong restore`, eight times, on separate machines (seed 2) | Restores to a time held writes begun up to 56 ms after it. The time came from the client's clock, and the nodes' clocks were 78 to 194 ms behind that | The time comes from the primary. The same seed and faults then passed |
| `crash` under the thread sanitizer (seeds 42100, 42110) | "terminate called" came from the sanitizer's symbolizer, LLVM 14's on that machine. It shares the node's standard error, and died on a broken pipe when the node was killed | None in the run; that machine's symbolizer was silenced |
| No verdict at all, on a shard whose standbys were all unusable | The run asked the primary for the time, and waited for ever | That query has a time limit |
| `command failed`: a restore was refused (seed 45102) | The target was before the backup's end mark. Since `forgetful_disk`, two backups can overlap, and the later to start had ended first | The target is past every listed end mark |
| `crash` (seed 42020, address sanitizer) | A sync failed as arranged while the node started, and it rightly stopped. The run looked for an arranged failure only after the start, when it was used up | It looks before the start |
| `expectation`: "one checkpoint has them all" (`dirty-pages --pages 1000000`) | The nodes' own checkpoints, which the load needs, moved the redo pointer during the first pass. Nothing promises that they do not | After the load the nodes are restarted without them. Memory is judged over both lives |
| `command failed`, in the same run | The machine's disk had no room for the restored copy | None; the copy was given another disk |
