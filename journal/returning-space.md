# How fast a dropped table's space returns

## Problem

An idle shard gave back 176 MiB a second, so three hours for 2 TB, where the runbook said seconds.

## Cause and floor

The cause was a constant. A step vacated at most 64 MiB, and steps came every 320 ms, which is the cleaner's longest pause. The cap was there for
[commits' sake](stalls.md), and applied without any commits too. The vacant pages also stayed in the cache until a checkpoint or the
evictor came, and so filled all of it on every node.

| Floor | |
|---|--:|
| Punching written blocks, on a crowded virtual disk with ext4 and `discard`: pieces of 256 KiB, 1 MiB, 64 MiB | 0.7, 1.4, 5.1 GiB/s |
| One edit for each page, which a standby of 0.4.0 can replay: 29 bytes of log, and 3 to 4 µs on each node | 2 to 3 GiB/s for each core |

Half of that time is the writer's copy and checksums, and waiting for memory.

## Options

All ran on a sparse shard in memory, with four cores of a crowded machine. So they measure the program, and not a disk.

| Option | Idle shard |
|---|---|
| 0.4.0's pace | 176 MiB/s |
| **No pause while idle. The cleaner stores each slice itself once it is saved, and logs at most two ahead** | Chosen. 1,971 MiB/s over a minute with three nodes; 2.4 to 3.4 GiB/s alone |
| The same, with three tasks that store | 2,025 MiB/s with three nodes. Alone 3.0 to 3.6 GiB/s, but in three runs of five it fell to 0.3 to 0.6 for seconds. We did not find out why |
| One record for a run of pages | Not built. It would leave only the disk and the page versions, but 0.4.0 could not replay it, and every edit names one page (I2) |

The pace follows the primary's disk and the synchronous standby's flush by itself. It falls back to the old one while flow control holds
writers, which is how a standby's slow replay shows. A standby now lets vacant pages leave its cache first, like large values.

## Under load

The pace is as before: at most 256 MiB a second. We first counted a shard as idle below 512 KiB of log a second, where the trickle begins. But that can be several
hundred payments a second, so it is now 16 KiB.

Beside 2,000 payments a second, one run each gave 207 MiB/s before and 247 after. The primary's memory was 1,283 MiB before and 706 after, since its cache no longer
fills with vacant pages. The p99 was 11 and 7 ms, but 16 and 5 without any `DROP`, so it shows only the crowded machine.

To go faster beside payments, the pace must heed what it costs them. The time that a slice takes to be saved is a commit's latency, and could steer it. But discards
come later than their punch, and only a quiet machine with a real disk could show that it works.

[A prototype](prototypes/return-pace.patch) adds a pace that rises by a tenth every 250 ms, and halves when clients wait a quarter longer than usual for each byte that they log.
Its one run dropped a sparse 64 GiB in memory beside 2,000 payments a second, on four cores that other work kept full. It gave 102 to 125 MiB/s, where the trickle
alone comes to 109. Noise probably held it back. With no gain shown, it is not in the product.

## No copy of a vacant page

At 1,793 MiB/s, the cleaner took 82% of the primary's time. Over half of that went into copying each vacant page, checking and sealing the copy, and checking it again to find that it needs only a hole.
A frame now remembers the record that vacated it, and the writer passes on the position alone. Comparing the frame's bytes would need no field, but most of the cost was in fetching them.
Three nodes then freed 2,535 MiB/s, though another large run shared their four cores. That run was in memory, and the earlier one on a disk.
