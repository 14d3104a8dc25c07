# One scheduler for each disk

**Problem.** `DiskQueue` allowed two pieces of 512 KiB whatever the disk, switched itself off on btrfs and ZFS, and held eviction and
sessions' read-ahead in the same line as checkpoints. Gentle flushes and a switch for restores were bolted on.

**Design.** Work that a client waits for goes at once, and its latency is measured. The rest shares a window of bytes, which opens while
that latency stays within 1.5 times its value with the window shut. The rule is relative, so a saturated disk still gives the background
about a third. A checkpoint that is late stops giving way, because the log would otherwise fill the disk.

| Version | Seen, with three nodes on one disk |
|---|---|
| The baseline is the mean of the probes; least window 256 KiB (b5b4467) | p99 of 40 and 47 ms at 2,000 a second in two runs of three, and 4 in the third. We think that each node took the others' checkpoints for the disk's own latency; that was not traced |
| The baseline is a minimum that rises slowly (4ccfbfc) | The window stayed shut. A backup took 20 to 29 s where 0.2.1 took 7 to 11, and its p99 was 81 to 118 ms, where 0.2.1 had 5, 5 and 1,120 |
| The same, with a least window of 1 MiB | On a busy machine, 7.9 s for 11 s. [Performance of 0.3.0](performance-0.3.0.md) has the alternated runs |

So on a shared disk the floor does the work, and it is the old constant. The window opens mainly where nobody waits, as in a restore.
Means over 50 ms are a poor signal for a tail, and a flush's latency also grows with its size. A percentile of latency for each byte is
the next thing to try.

**Not replaced.** `repo::Pace` and `Activity` share processors as well as the disk. The bin's trickle guards against discards, which
the file system issues long after the call, where no turn can time them. A log that starts anew now takes its segments back from the bin.
