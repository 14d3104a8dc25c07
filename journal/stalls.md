# Stalls of tens of milliseconds

## Problem

On `ledger` at 40,000 a second, 0.2.0 had a p99 of 4 ms in most runs and 17 to 95 ms in some. In the rejoin it was 50 to
420 ms, where 0.1.0 had 12 to 15. The first kind came on some machines and not on others, and had outlived three guesses:
a busy host, the checkpoint's sync, and the fresh memory that [patches](patches.md) take each second. All three were wrong.

## The profile

Sampling stacks had found nothing, because it looked at a machine that did not stall. This time `bpftrace` ran beside the
drill on idle machines. It noted each disk request, uninterruptible sleep, wait for a core and pause of a virtual processor
that lasted over 8 ms, with the thread's name. These were laid over the tenths of a second in which clients' p90 passed 12 ms.

| Six runs of 0.2.0's engine | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| p99 when quiet, ms | 4.1 | 3.9 | 4.1 | 4.5 | 95 | 23 |
| Stalls outside the rejoin | 0 | 0 | 0 | 3 | 12 | 11 |
| p99 in the rejoin, ms | 47 | 102 | 89 | 292 | 108 | 277 |

**Outside the rejoin, each of the 15 worst stalls had slow discards in it,** 9 to 53 of them, of 11 to 27 ms each. All came from
the log's keeper as it freed retired segments. The flushers waited just as long, while the disk moved only 170 to 420 MB/s and
the cores were 62 to 75% idle. A slice of 4 MiB usually costs under a millisecond. When the host was slow to discard, each node went
on freeing a slice every 20 ms, so five nodes kept the disk held up for half a second. Segments are retired after each change of
rate and after each absence, which is when the drill measures.

**In the rejoin** there were those discards, 400 MB of them, and also plain queueing with no request over 8 ms. The returning
node read 470 MB of log and wrote 210 MB of it, in pieces of 2 MiB to fresh blocks. The mean write took 0.8 to 1.5 ms in place
of 0.2. A commit needs about four trips, and 256 clients hold 40,000 a second only while it takes under 6.4 ms.

Six more runs met a host that took 11 to 30% of the processors' time away. Their p99 was 8 to 41 ms. Nothing here helps with that.

## Options

One build had switches, and a shard lost its primary again and again, with another setting each time. Cells give the p99 in
the rejoin, in ms, of every round. The second machine had other work.

| Freeing | Flushes of a backlog | Line for catching up | An idle machine | A second machine |
|---|---|---|---|---|
| 200 MB/s (0.2.0) | 2 MiB | 2 to 8 pieces | 19, 37, 70, 56, 119, 53 | 106, 31, 12 |
| The same | 2 MiB | 2 pieces | | 45, 87, 148 |
| The same | 512 KiB | 2 pieces | | 19, 16, 16 |
| The same | 512 KiB | 1 piece | | 10, 13, 586 |
| Trickle | 2 MiB | 2 to 8 pieces | 11, 10, 9, 22, 11, 109 | 64, 121, 73 |
| Trickle | 2 MiB | 2 pieces | 100, 31, 29, 13, 19, 66 | 17, 39, 62 |
| Trickle | 512 KiB | 2 pieces | 18, 11, 12, 11, 264, 330 | 17, 18, 13 |
| Trickle (chosen) | 512 KiB | 2 to 8 pieces | 25, 15, 13, 9, 29, 22 | 23, 15, 31 |

We had blamed [the line's widening](catching-up-under-overload.md). Narrowing it gained nothing that lasted, and gave the worst rounds.

**Freeing.** Under load the bin now drains with a time constant of ten minutes, so 400 MB give one slice every six seconds.
Never freeing under load would only put the stalls off, since a ledger is never idle. Taking new segments from the bin would
avoid both costs, but a binned file may hold diverged log, and we did not want to depend on its checksums for a gain in speed.

**Small pieces** must not slow a node that is barely gaining. The first version (`dab92e4`) used them for the first two seconds
of any backlog. The chosen one uses them only while the standby also stores log four times as fast as the primary saves it.
Five rounds of that gave 9, 16, 21, 35 and 36 ms.

## Result

Eight alternated pairs on an idle machine, traced as above. No stall among 0.2.1's had a slow discard in it.

| p99, ms | 0.2.0 | 0.2.1 |
|---|---|---|
| Quiet | 7.3, 43, 7.9, 17, 89, 5.2, 5.1, 15 | 7.4, 3.9, 4.2, 5.2, 5.7, 5.8, 4.5, 6.7 |
| In the backup | 12, 8.0, 17, 16, 15, 6.8, 8.4, 10 | 9.2, 15, 5.2, 8.4, 8.3, 6.6, 25, 7.8 |
| In the rejoin | 214, 60, 330, 321, 90, 219, 242, 293 | 9, 14, 14, 14, 14, 30, 12, 20 |
| Rate in the rejoin, thousands | 37, 39, 30, 33, 39, 36, 36, 33 | 39 or 40 |

The rejoin took 1.0 to 1.2 s with either. In the two slow backups the disk held up the flushers for about 10 ms, beside the
backup's and the checkpointers' writes.

## The cost

Five nodes held back 1 to 2 GB of disk at peak, and up to 5 GB just after a rejoin. The disk below slows fourfold once some
25 GB are in use, and on that day it gave 2 GB/s before that, which is short of peak. Alternated runs at peak:

| | 0.2.0 | Trickle, and two seconds of small pieces | 0.2.0 | Chosen |
|---|--:|--:|--:|--:|
| Top rate, thousands | 27, 27, 24, 29 | 26, 29, 30, 30 | 26, 24 | 31, 32 |
| Rejoin, s | 4.0, 3.9, 4.1, 3.5 | 4.3, 4.7, 6.3, 5.0 | 4.0, 3.6 | 4.0, 6.1 |

In both rejoins of 6 s the disk had fallen to 1.1 GB/s. So a disk that is already saturated, and slows as it fills, can lose by this.

**On a memory file system the cost can be large,** and we found it only in the full benchmark. Seconds to rejoin at peak, with
`bench/failover.py`, alternated:

| Machine | 0.2.0's pace | 0.2.1 | 0.2.1, with the trickle taken out |
|---|---|---|---|
| Its host takes free memory back | 1.0, 0.9, 4.0, 3.3; 0.7, 1.0, 3.6, 6.3 | 1.0, 21, 19, 12; 1.0, 19, 23, 12 | 0.9, 1.0, 4.1, 2.3 |
| It keeps its memory: median and two worst of 20 | 0.92; 9.8 and 9.9 | 0.92; 1.3 and 11.0 | |

So the trickle is the cause. A node that catches up by pages bins its whole log, 2 to 3 GB, and makes as much anew. It probably used
to get back memory that had just been freed; now the host must back all of it, at about the log's own rate, and the node barely gains.
We kept the trickle, since a ledger lives on disks, where it ends stalls that every client feels. The better design, not
built, is for that node to keep its old segments as spares. That needs the argument about diverged log to be made first.
