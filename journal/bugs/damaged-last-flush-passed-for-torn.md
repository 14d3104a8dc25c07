# Damage in the last flush passed for a torn write

**Found by** the check of suspected losses, on 0.5.0.

**How it showed.** One bit flipped in an acknowledged payment at the log's end. A single node that had also lost power led without it. In a shard of three, `failover --without` the other saver did the same.

**Cause.** Nothing on the disk told a finished flush from one that a power cut tore. A single node's marks trailed by one flush, and other nodes had only the control file, which trails by up to 1.5 s.
The same held for a primary's log under `--without` its standby, which nobody had reported.

**Fix.** On every node, a flush syncs its log, then writes its end into its segments' headers and syncs again. Only then does it count. A log that ends before its mark reports the rest as *owed*, so an election
takes it for the one lost disk, unless another log reaches that far. The write is still gone if the other disk is, but only `--accept-data-loss` gives it up. The switch for marks is gone.

| Not chosen | Why |
|---|---|
| The flush's end under the same sync | It is nearly free, but a plain power cut would then look like damage, and `--without` is for just that case |
| `--without` always needs `--accept-data-loss` after a restart | It tells the operator nothing |
| A flush counts once the next one has carried its mark | By reasoning it saves half a sync under load. It needs one more position in the flusher, and a commit would also wait out the pause between flushes |
| Opening fails at such a mark | The node would need a resync, where fetching the tail again will do |

**A wrong first try** reported the mark as owed even if the log reached it. It may lie in a timeline that was claimed and never recorded, which no log counts, so one seed of 200 waited for ever.

**Tests.** `FlushMarks.*`, and those of damage in `tests/cluster/test_last_writes.py`.

**Cost.** Each commit waits for a second sync of 4 KiB, on the primary and the standby at once. On a crowded machine, one client's median commit on three nodes took 1,637, 933 and 826 µs, against 729, 608 and 660 µs under 0.5.0. Peak load was not measured.
A node that last ran 0.5.0 with standbys has no marks until its next flush.

**What no mark shows.** In run A the power fails before a flush is written. In run B that flush is acknowledged, and the disk then takes back both the log and the header. The disks are equal. That is an older copy of
one saver's disk beside the loss of the other's, and `--without` says that it assumes there is none.
