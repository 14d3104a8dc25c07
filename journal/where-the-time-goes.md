# Where the time goes

The main job is a shard of five nodes that takes 40,000 payments a second through a full backup, the loss of its primary, and that node's return.
This is 0.6.0, in the median of [three runs of each rig](baseline-0.6.0.md).

**It is not at full size.** Five nodes fit on one machine with 5 GB each, of which only n1 has a disk. The first row has the full 20 GB, on a primary and one standby. Nothing has run at 2 TB.

**The nodes mostly wait for one disk, which is busy. There is no long tail but the rejoin.** So give the disk less to do: [the account](disk-account.md) says what it does now.

| Phase | Took | The limit | Half; 90%; the last of the nodes finished, s | A payment: typical; slowest 1% | The primary's sessions: computing; on disk; waiting, and for what | Cores of the primary; of a standby: computing + sending | The disk is busy | Why the last was last |
|---|--:|--:|--:|--:|---|--:|--:|---|
| **20 GB:** a minute's payments at peak | 114 s | 34 s | 114; 114; 114 | 16 s; 28 s. Flat out, 36 ms; 126 ms | 3%; **89%** (log 53, reads 31, evictions 5); 5% for a worker | 4.2 + 0.15; 1.4 + 0.14 | 100% | The standby is 0.1 s behind the primary, for whose disk it waits |
| 5 GB: 12 s of payments at peak | 16.5 s | 7.4 s | 16.6; 16.7; 16.7 | 2.9 s; 4.4 s. Flat out, 10 ms; 25 ms | 6%; **76%** (log); 10% for a worker, under 1% for a standby | 4.8 + 0.5; 1.0 + 0.4 | 92% | The same |
| A full backup under that load | 4.7 s | 1.5 s | 4.8; 4.8; 4.8 | 4.9 s; 5.4 s | At most 11%; **57%** (log); 14% for a worker, 1% for a standby | 7.1 + 0.7; 2.9 + 0.3 to 0.6 on the three that read | 91% | Three standbys share it in memory, and the command ends with the last |
| Failover, from the kill | 0.05 s | Not counted | 0.2; 29; 29. The four survivors by 0.3 | 1.69 s; 1.77 s, of which the rig's freeze is 1.5 | Too short to sample | Too short to sample | | A fault: n1 is dead for 10 s, and then rejoins |
| **The rejoin** | **19.0 s** | 12 s | Four serve throughout, so 0; 19.2; 19.2 | 3.1 ms; 128 ms | At most 11%; 7% (in memory); 7% for a standby, 7% for a worker; the rest idle | 6.8 + 0.95; n1 has 2.0 + 0.5 | 91% | More work on a slower machine: n1 writes the log that it missed and the new log, to the only disk |

With five nodes, 90% of them is the last one. Where the offered rate was not held, latency counts the queue of payments that were due, so the figure for clients that run flat out stands beside it.
The first two times are the payments offered, over the rate that was measured. What the sessions' shares leave is time at the client or on the way.

## How the limits were counted

They are arithmetic on what was measured. A disk's speed is what it moved for the node in that phase, while it was busy.

| Phase | The limit |
|---|---|
| 20 GB | A payment needs its log (8.2 KB), the leaves of its balances (2.5 KB as measured), and its new rows written once (0.2 KB). 2.4 million × 11 KB ÷ 770 MB/s. The processor would allow 14 s |
| 5 GB | All balances fit the cache, so 480,000 × 8.2 KB ÷ 530 MB/s. At the 780 MB/s that the disk gave just before, it is 5 s |
| Backup | It read 6 GB, for about 26 seconds of processor, and about 17 cores were free |
| Rejoin | n1 missed about 5.5 GB: its time away, and the payments that had queued. Its disk moved 800 MB/s, and new log came at 330. So 5.5 ÷ (0.80 − 0.33), if it wrote nothing but log |

So payments at full size take 3.4 times their limit, and the rejoin 1.6 times.

## How the shares were measured

The rig reads each node's metrics and its disk's counters ten times a second, and each thread's processor time once a second. Sessions' shares are `waited_seconds_total`
and the workers' processor time, over the number of clients. "At most" counts the whole node's computing. Sending is the processor time of the threads that ship or receive log, kernel included.
The links are loopback, so no time on a wire is in these figures. A node has finished a phase when it serves all that was saved at the phase's end.

## What stands in the way

- **Bytes.** A payment moves 35 KB where 11 would do, and a third of that is collecting kept log.
- **A commit queues behind everything else.** At full size the disk has 110 transfers under way, and the log is synced only 130 times a second. So sessions wait longer for their log than for their reads.
- **The disk's own spells.** With 5 GB it moved 780 MB/s flat out, and 530 in the next phase, for nearly the same bytes a payment. That happened in all three runs, and is not explained.
- **A rejoining node moves about 1.4 bytes for each byte of log,** and has only what the disk gives beyond the new log. With a disk of 450 MB/s it would never catch up unless writes were held back.
