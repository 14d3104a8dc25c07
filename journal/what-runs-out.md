# What runs out in the memory rig

**Problem.** [The memory rig](rigs-0.5.0.md) rejoins in about 3.1 s against a target of 3, and its top rate is 77,000 payments a second against 100,000.
[An earlier entry](taking-log-in.md) blamed the rejoin on the one thread that appends log.

**Finding.** Flat out, the machine's processors run out. In a rejoin three stages are near their limits at once, and the machine is probably full too.
No trial made the rejoin or the top rate measurably better, so both targets are still missed.

Figures are from one shard of five nodes on a quiet 32-core EPYC, with the repository on its disk. The build was e55da5e95 with [stopwatches and switches](prototypes/what-runs-out.patch).
The run reached its time limit in a seventh rejoin, so its pages and books were not compared.

## Where a rejoin's time goes

At 40,000 a second after 10 s away, with no switch on: the first and the sixth rejoin.

| Step | s | Held by |
|---|--:|---|
| The start, and the rewind | 0.07; 0.07 | |
| Opening the cache, and copying pages for the list of discarded rows | 0.07; 0.11 | |
| Replaying its own 475 and 505 MiB, and reading its patch files | 0.40; 0.39 | Replay's eight workers, busy for 71% of it |
| Taking in 4,431 and 4,723 MiB | **2.03; 2.50** | See the next table |
| Until a client has seen it less than a second behind | 0.15; 0.14 | The rig, which logs in anew every 50 ms or more |
| All | 2.72; 3.21 | |

| Stage of the intake | Busy, % | So at most, GB/s |
|---|--:|--:|
| The appender: finding records' ends, then verifying and copying on four threads | 85; 81 | 2.7; 2.4 |
| Writing the log to a tmpfs, on one thread | 79; 70 | 2.9; 2.8 |
| Replay's reader: reading, or waiting for its slowest worker | 87; 91 | 2.6; 2.2 |

Busy includes waiting for a core. In the first rejoin replay's workers ran for 7.5 s and stood in run queues for 4.7; the conduits for 3.7 and 3.1.
The node took eight cores, and the payments about 14 by their usual cost. That is near the 25 that this machine gives, before the standbys that serve the log are counted.
Nothing waited at `redo_distance` or for a segment.

The node spent 22 and 24 core-seconds, which is 4.4 for each GB replayed, against a target of 2. In the first, replay had 37% of that, conduits 16%, writing the log 7%,
checkpoints 6% and merging 6%. Threads that had ended had up to 18%: they verify log, read patch files and make segments.

## Trials on the rejoin

One rejoin each, in this order, between those two. Each was of the node that led then. The two without a switch differ by half a second, so only the stages' figures say much.

| Trial | Rejoin, s | Clients' p99, ms | Its own log is replayed after, s | The appender, ms a MiB |
|---|--:|--:|--:|--:|
| None | 2.72; 3.21 | 42; 28 | 0.54; 0.57 | 0.39; 0.43 |
| A: verifying threads that stay, take 256 KiB at a time, and find the records' ends as they go | 3.92 | 51 | 0.61 | 0.45 |
| A, with 14 workers for replay and 20 batches in flight | 3.24 | 36 | 0.40 | 0.42 |
| A, with heaps that are mapped whole and on huge pages | 3.10 | 22 | 0.45 | 0.39 |
| All of those, with six verifying threads and appends of 6 MiB | 3.57 | 665 | 0.54 | 0.50 |

The last three also had the prefetch of the next section. None of these was kept.

- **A wrong guess:** that the appender loses its time by starting three threads for each 12 MiB and waiting for the slowest. Without that it was no faster.
  Why is not known. The helpers find records' ends under one mutex, and may have queued there.
- **More workers** shortened the start in one trial of two, and the intake was no faster for them.
- **The heap** halved the workers' time in the node's own log, from 2.3 s to 1.2. That is 0.1 s of the rejoin. Huge pages need a variable in glibc's environment, and a heap that is
  mapped whole gives less memory back and counts against `ulimit -d`.

## The top rate

| Four seconds each | 64 clients | 192 clients |
|---|--:|--:|
| Payments a second | 72,992 | 76,705 |
| The machine's µs for each | 340 | 341 |
| Its time: busy; idle; waiting for the repository's disk, % | 79; 9; 11 | 83; 8; 9 |
| A session's waits for a payment, µs: its worker; the flush; a standby | 143; 167; 238 | 477; 401; 495 |

Three times the clients gain 5%. **100,000 payments at 340 µs need 34 cores. The machine has 32, and keeps 25 or 26 busy,** though threads stand in run queues
for 250 to 280 µs a payment; [why the rest idle](workers-and-cores.md) is still not known. The log's single threads are not full: the primary's flusher runs for 31% of the time,
and all its senders together take one core.

With 64 clients the primary has 148 µs, 114 of them in its workers. The four standbys have 156: replay 47, receiving 29, merging 19, checkpoints 17, writing the log 13, relaying 12, making segments 7.
In a profile of four smaller nodes on four crowded cores, no function of ours had over 1.2% in any kind of thread. `fallocate` had 4% there, and 20% of a rejoin, since a tmpfs takes each 4 KiB of a
new segment by itself. Without it the flusher would do that work while commits wait.

Each switch was set at random for 0.2 s and then reversed, in 16 pairs.

| Change, by itself | Off | On | Kept |
|---|--:|--:|---|
| Replay loads the end of a group's edits into the processor's cache before it appends there; its µs on four standbys | 50.2 | 48.6 | Yes |
| The same on two standbys of the crowded machine | 15.9 | 14.8 | |
| Replay loads records and their bytes further ahead; there too | 15.3 | 15.4 | No |
| No pause between flushes while requests queue; payments a second | 72,298 | 70,373 | No |
| Shipping every 512 KiB, not every 128; the same | 72,194 | 70,480 | No |

The change that was kept is half a per cent of a payment, and the rate does not show it. The quiet p99 was not measured again.

## At the limit on tasks

`parallel_for` waited for each of its threads. Sessions may hold all the tasks that a node can have, while they wait for a checkpoint or for the patch files, which use it.
It now works with the threads that it gets. Its callers take their jobs in order and none waits for a later one, so one thread is enough. Those that ask several peers then ask in turn.
