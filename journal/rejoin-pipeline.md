# What holds a rejoin back once receipts stay in the log

## Problem

[Before](rejoin-intake.md), replay waited for frames for receipts. Now such a page [stays in its record](logged-pages.md), and replay only notes its version.
To rejoin in 3 s after 10 s away at peak, a node must take in about 1.7 GB of log a second from its start. What is the limit next?

## How it was found

A throw-away build skipped the receipts' pages in replay, and had a stopwatch around each stage and each wait. It ran the rigs' fill, load, loss and rejoin, without their
top rate and backup, on a quiet 32-core EPYC, once each.

| Rig and rate | Rejoin, s | Clients' p99, ms | Log fetched; replayed; read from files, GB | Core-seconds |
|---|--:|--:|--:|--:|
| Disk, 20,000 | 3.95 | 42 | 2.8; 3.1; 2.4 | 18.6 |
| Memory, 40,000, with no horizon | 7.1 | 170 | 6.4; 6.7; 7.2 | 33.4 |
| Memory, 40,000, the first to use that much of the machine's memory | 15.6 | 9,600 | 6.6; 7.1; 2.4 | 44.3 |

The last row measures the virtual machine. Memory that it touches for the first time costs ten times as much: the log's files took 3 to 4 ms for a MB there, and 0.3 in the next run.

| Stage | Threads | ms for a MB | So at most, GB/s |
|---|---|--:|--:|
| Copying into the window | Many, under one lock | 0.2 | 5 |
| Verifying, and copying into the ring | **One**, which also waits for that lock, and receives | 0.5 | 1.3 was seen |
| Writing the log, in memory; on the disk | One | 0.3; 0.6 | 3.3; 1.7 |
| Reading it back and verifying it; dealing edits out | **One** | 0.5; 0.15 | 1.5 |
| Applying edits | Eight | 1.7 | 4.7 |

Two waits came on top.

- **The node passed for starved.** On the disk it replayed its own log for 1.3 s, while the horizon held the missed log back. It then ran past the horizon, and read nearly all of that log back.
  The primary judged gain by flushed log alone, each second, which explains that; its verdict was not recorded.
- **Replay waited at `redo_distance`,** for 1.1 s in memory and 0.24 s on the disk. A late checkpoint step passed only 128 MiB of log, and each has several syncs.

## What was changed

| Change | Why |
|---|---|
| Conduits copy into the window side by side | Only two that bring the same bytes wait for each other |
| The log verifies and copies 4 MiB or more on up to four threads | A standby that keeps up never has that much, and starts no thread |
| The horizon holds back appending, and not fetching | Claims may take 48 MiB, which left 16 for flushing and replay |
| A free worker deals a batch out | The reader only reads. At the log's end it still does all itself |
| Gain in replay counts against being starved | See above |
| A late step takes the oldest pages that would fill a sixteenth of `redo_distance`, however much log they span | Its cost is its pages |
| A feed reads old log straight into the buffer that it sends | One copy of three fewer on the standbys that serve it |

## Weighed, and not built

| Idea | Why not |
|---|---|
| Replay from the ring, with no copy | It saves 0.2 ms a MB, or 1.7 µs a payment. But a worker that waits for the disk would hold the ring, and so the flushes that commits wait for |
| Receive straight into the ring | It saves as much. A late or damaged duplicate could overwrite verified bytes, and the ring may be as small as 4 MiB |
| Larger writes of the log than 2 MiB | With `dd` on a crowded machine's disk, 2, 8 and 32 MiB all gave 1.1 to 1.2 GB/s |
| Let a node that catches up pass `redo_distance` | That setting promises the most that a crash leaves to replay |
| Weigh a copied page twice, now that log is cheaper | On four cores, after the same absence, pages took 2.7 s and log 2.4 s, and the choice fell once on each side. So the line is about right |

## With all of that, and real logged pages

The same shortened rigs and stopwatches, on another such machine, whose memory was touched beforehand. The changes were not timed one by one, so each has only its stage's figure.

| Disk rig, 20,000 a second; one run each | Receipts skipped | Now | Target |
|---|--:|--:|--:|
| Rejoin, s | 3.95 | 2.5 | 3 |
| Clients' p99, ms | 42 | 66 | 25 |
| Bytes through the disk for each byte fetched | 2.4 | 1.8 | 1.6 |
| Core-seconds for each GB fetched | 6.6 | 5.0 | 2 |
| The appending thread, ms a MB | 0.5 | 0.25 | |
| The reading thread, ms a MB | 0.7 | 0.3 | |
| Log read from files, GB | 2.4 | 1.2 | |
| Waiting at `redo_distance`, s | 0.24 | 0.14 | |

The first run also paid for untouched memory, with 29% of its processor time. So it is not shown how much of the 1.45 s these changes gain.

Of the 2.5 s, the start and the node's own log take 0.7. After that **the thread that writes the log is busy for nine tenths of the time,** at 1.5 GB/s: the disk is the limit.
Half of what is read is the node's own log. The rest is read until the discarded rows are listed. Applying edits takes a third of the processor time, and copying memory 18%.

**The memory rig at 40,000 did not finish.** In one run the node was not seen current within 30 s, and a second passed its limit of 110 s. Neither left the nodes' logs, and the shortened rig
does not watch for the machine's memory running out. A third, of the whole rig on a later build, failed while it loaded the accounts.

## Broken rejoins

On four cores, an old primary missed 150 to 170 MiB, and was disturbed before it served: killed once or twice, paused, overtaken by a failover, or had sources killed or paused.
All 77 such rejoins ended with the same pages on every node and no resync, and the books of all six shards held.

## Not done

A rewind still reads nearly all page versions at 2 TB, for the reasons in [the earlier entry](rejoin-intake.md#page-versions-at-2-tb).
A standby that keeps up spent 26 to 37 µs on a payment, at 7,000 a second on four crowded cores. No function has more than 7% of that, and nothing here aims at it, or at the archive.
