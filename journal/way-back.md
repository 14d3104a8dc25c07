# The way back into the shard

## Problem

In 0.3.0 (d8d19d6) a diverged primary that was away for 10 s took 1.5 to 2.5 times the floor, which is
*bytes missed ÷ (intake − rate of log)*. A node that rewound never caught up by pages, and a short absence could cost six times a long one.

Unless a table says otherwise: five machines of 8 cores, TLS, 10 GB in 2 GiB of cache, 14,000 payments and 116 MB of log a second.
Plain TCP from the three standbys into a stopped node, under that load, brought 316, 387, 395 and 541 MB/s on four of the machines.
That is one sample of 3 s each, and the links vary by a third from minute to minute. A node misses about 1.4 GB, so the floor is 5.2 s at 387 MB/s.

## Where the time went

Link, disk, processor and the log's marks were sampled twice a second. Each step removed one wait and showed the next.

| Step | Seen before | Seen after | Whole rejoin |
|---|---|---|--:|
| 0.3.0 | The first log is asked for after 1.1 to 1.6 s | | 8.0 to 13.2 s |
| List discarded rows in the background, and weigh while the node's own log is replayed (`0b801b9`) | | Worse: the link is idle for 1.3 to 2.5 s | 12.1, 13.1 s at 16,000 |
| Stream first; open the cache and weigh meanwhile (`d17f385`) | Idle for 1.3 to 2.5 s | 0.5 s | 7.7, 10.1 s |
| [Pending edits](../src/pages/README.md), with receipts written as they are replayed | Replay at 500 to 1,000 MB/s | 300 to 450, with four cores idle | 10.8 to 12.2 s |
| A paced intake | 260 MB/s on one machine | 390: all log is there after 5.5 s | 10.6 to 13.6 s |
| Receipts stay in free frames; replay waits neither for patches nor for the listing's | Replay starts after 2 to 3 s | After 0.5 s, and keeps up with the link, but stops for 2 to 4.5 s at the redo distance | 7.3 to 10.6 s |
| Late checkpoint steps begin at half the redo distance (`c38b8f0`) | Stops for 2 to 4.5 s | For 0 to 3.5 s | See below |

Several changes landed in some of these steps, so the last column is not each one's own gain; the two before it are.

| Seconds; the rate held in each run | 0.3.0 | Now | Floor at 387 MB/s |
|---|--:|--:|--:|
| 10 s away | 8.0, 9.3, 13.2 | 4.9, 5.2, 6.4, 6.9, 7.1, 10.3, 13.5, 13.9 | 5.2 |
| 60 s away, at 10,000 a second; one run each, on different machines | 18.7 | 19.3 | 16.8 |
| 1.8 GB of diverged pages, 512 MiB of cache, 10,000 a second; clients had a backlog | 24.1 | 9.9, 10.8 | 10.5 |
| A clone of 11 GB, no load | Not run alone | 30.0, 30.3 | 28.5 |

**The target of 1.25 times the floor is met in three runs of eight, and the worst run is no better than before.** The two slowest were on one machine, whose intake was
270 MB/s in the one that was traced, against 541 for plain TCP earlier; we did not find out whether its link had changed. In the slow runs the redo pointer does not move for
the first 5 to 9 s. Replay then meets the redo distance and a cache full of dirty receipts, and goes at 250 to 500 MB/s, as fast as scattered pages are written.
Letting replay go twice as far until it has caught up gave 6.1, 6.5, 6.7 and 9.4 s, which is no clear gain, so it was not kept. Writing those pages from the first second is what remains to try.

Our wrong guess was that the node's own replay should go first, as it is the longest piece. The link is scarcer: a second of idle link
costs 1.4 s here and 2 s at peak, while replay can catch up with the link.

We did not build replay beside a rewind's copy. The copy fills the link (430 to 520 MB/s), and the node's own log takes about a second, while the missed log arrives.
Nor does a rejoin draw on the archive: two or three standbys already fill the link. Skipping the edits that a page's note says are on disk was
rejected, since after a power cut a note can be ahead of its page.

## By log or by pages

The old rule assumed that replay reads each changed page once. How often it does depends on the small edits in the missed log, and the number of
changed pages cannot tell those from receipts.

| Source of that number | Verdict |
|---|---|
| The node's own last log | It may be of a bulk load, and the missed log of payments |
| Stretches asked of the primary (`0b801b9`) | It had deleted them, as the node had them by then |
| The missed log as it arrives (chosen) | No new message |

The primary's answer takes 0.3 to 0.8 s under load at 10 GB, so it is awaited while the log streams. The log may then all be there, and its replay still
be the slow part. So a catch-up by pages may keep the log and only move the redo pointer.

| One machine, 32 MiB of cache, one run each | Costs in MiB: log, pages | Served after | Through the disk |
|---|--:|--:|--:|
| 200 MiB missed | 2,030; 338 | 0.53 s | 360 MiB |
| 600 MiB missed | 13,835; 459 | 0.56 s | 464 MiB |
| Rewound, 800 MiB missed | By pages | 2.0 s | |

At 14,000 a second it always chose the log: 1,300 MiB against 5,000. The one constant, that replay and disk are twice as fast as the link, is a rough
figure from these machines, and was not tuned near the point where the choice turns.

After 500 random rows changed in 58,500 pages, an incremental backup read 504 pages. A catch-up copied 1,376 of 74,500, with the pages of the 30,000 updates that put it far behind.
The primary reads 8 bytes for each page to answer, 2 GB at 2 TB. So a node asks only if it missed eight times that. Nothing was run at that size.

## Discarded rows

The listing replayed the node's own log twice before the rejoin went on, and gave up past 1 GiB. Now only the log near the fork is read first (26 ms), and the pages that it
edits are copied before replay starts (0.4 s, while log arrives). The rest takes 2 to 4 s of one thread. The price: a crash in those seconds leaves the short list.

The diverged log must be scanned before the cut, with the link idle. One thread took 0.05 to 0.2 s for 110 MB, and 1.2 s for 2 GB.
Six threads (`6ff090f`) took 0.1 to 0.2 s and 1.7 s, as the disk is the limit. Sixteen copying threads in place of eight (`bd29aed`) cloned at
371 MB/s against 356, which is within the noise. Both were taken out.

## Damaged pages

A list in `Error` would have made every failure larger, and needed a new peer message. A field in the control file would have changed its format.
So the instance gives the list, and a small file keeps it. It counts only beside the same reason in the control file.

## What the simulator had missed

It copied a diverged page in one seed of 300. A quarter of the seeds now make a primary run ahead, and disturb its return.
