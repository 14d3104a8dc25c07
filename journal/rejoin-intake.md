# How fast a rejoining node takes log in

## Problem

After 10 s away at peak, the old primary of 0.4.0 needed 11 to 13 s to rejoin with all data in memory. It took in about 700 MB of log a second,
on about four cores, at 5 core-seconds a GB. The targets are 3 s and 2 core-seconds.

## Where the processor time goes

A small copy of the memory rig: the primary is killed, misses 1.15 GB of `payments`, and replays 0.4 GB of its own log first. It has 256 MiB of cache and four cores of
a crowded machine, and no load runs meanwhile. One run under `perf` took 6.1 core-seconds. The kernel's share includes clearing fresh memory for files, which a disk does not do.

| Work | Threads | Share | Core-seconds for each GB missed |
|---|---|--:|--:|
| Receiving, verifying and two copies: into the window, and into the ring | One appends at a time | 10% | 0.53 |
| Making log segments | **One** | 15% | 0.78 |
| Writing the log | One | 4% | 0.23 |
| Reading it back | Eight | 8% | 0.41 |
| Copying and verifying it again, dealing edits out, room for new pages | One | 7% | 0.35 |
| Applying edits | Up to eight | 20% | 1.08 |
| Writing pages: checksums, a copy, and the kernel's copy | Three for eviction, three for merging, and the kernel's | 24% | 1.26 |
| Checkpoints: pages and patches | Three, and one | 7% | 0.40 |
| Touching the cache's memory | Four | 3% | 0.18 |
| The start, until the stream begins: 40 ms | One | 1% | 0.04 |

So no one part is large. The node's own log is replayed while the missed log arrives, so the start's steps overlap already; it is a quarter of the log that is replayed here.
Checksums are about 4% in all, and the program's own copies of the log about 4%. **Two core-seconds are out of reach while each byte is written both as log and as a page:**
making and writing those files is about half of the time.

## What was changed

Stopwatches around each wait showed two things. The thread that appends waited for new segments for a third to a half of the time. And the log ran hundreds of MB ahead of replay,
so nearly all of it had left the ring when its turn came.

The same rig with five nodes, 1.07 GB missed and 0.25 GB of its own; four runs of each, in turn. The machine was too crowded for the rejoin's time to say much, so each change has its own figure.

| Change, by itself | Its figure | Before | After | Rejoin, s; before, 1.7 to 3.4 |
|---|---|--:|--:|--:|
| Four segments are made at once, after making one has held the log up | Waiting for segments, s | 0.60 to 1.63 | 0.24 to 0.74 | 2.0 to 2.6 |
| A horizon: fetch no more than 64 MiB ahead of replay (chosen) | Log read from files, MB | 1,275, and once 421 | 270 to 274 | 2.1 to 2.5 |
| The same, but only once the node's own log is replayed | The same | | 459 to 689 | 1.8 to 2.2 |
| The workers take the room of new pages | Dealing, s | 0.18 to 0.69 | 0.13 to 0.17 | 2.0 to 2.1 |
| All three | Core-seconds | 4.0 to 6.7 | 3.9 to 4.6 | 1.8 to 2.0 |

The horizon costs something: a node holds the missed log later than it could. So it holds only while two other standbys keep up, and ends when a commit waits for this node or it stops gaining.
It also ends once the primary has saved nothing for half a second: the two others may be barred, or in the primary's zone, and this node is not awaited until it has caught up.
A shard of three never has it. A slow link is idle while the node replays its own log, beyond the first 64 MiB.

## At full size, it is no faster

The rigs on a quiet 32-core EPYC, one run each, with stopwatches built in. Half of the planned runs were lost to a time limit that was set too short, among them all of the
unchanged program in memory. So nothing here shows a gain in time, and the target is missed threefold.

| Rig and rate | Changes | Rejoin, s | Clients' p99, ms | Log fetched; read from files, GB | Core-seconds | Waiting for frames; workers' whole time, s |
|---|---|--:|--:|--:|--:|--:|
| Memory, 40,000 | Segments and room, no horizon | 9.2 and 9.6 | 52 and 74 | 6.9; 8.0 | 49 and 53 | 16 and 27; 55 and 63 |
| | With the horizon that begins later | 12.0 | 556 | 8.2; 9.4 | 58 | 19; 73 |
| | All three, and also 16 workers, twice the writers of pages, late checkpoint steps four times as large, and the ring touched ahead | 9.4 | 13 | 6.9; 1.4 | 50 | 33; 101 |
| Disk, 20,000 | None | 15.4 | 11 | 4.9; 6.9 | 39 | 74; 97 |
| | All three, and those larger steps | 17.7 | 15 | 5.0; 3.6 | 35 | 105; 121 |

The disk moved 19.4 GB without the changes and 16.2 GB with them. The horizon that begins later spared nothing.

**What holds it to four or five cores is replay's workers waiting, not a lack of them.** The thread that deals edits waited for them for half of the time in memory, and for 70 to 80% on the disk.
On the disk they wait for frames, and so for scattered page writes, for three quarters of their time or more. In memory they compute for a quarter of it and wait for frames for about a third; the rest,
locks or a free processor, was not told apart. Twice the workers and writers gained nothing. Waits for segments were under 0.4 s in every run, and replay never waited at `redo_distance`.

**Wrong guesses:** that making segments or reading the log back set the pace at full size. Removing both leaves the page that each receipt is written to. The horizon stays for the bytes that it spares.

## Page versions at 2 TB

Taking a page's room reads its version. On a sparse shard of 512 GiB, with 100 µs added to each read of versions, a standby that was killed under 3,000 payments a second
came back in 3.4 and 4.2 s when one thread did that, and in 2.4 to 2.7 s when three workers did. Those runs replayed 0.4 to 1.0 GB, and were not alike; one with 0.1 GB took 1.7 s the old way.

They read as much as before, which is every version: 1.1 GB in both copies. A rewind of 1.2 GB there read 1.26 GB. That is not fixed, and these are the reasons.

| Idea | What it would give |
|---|---|
| Hand the rewind's versions to the cache, in place of reading them again | About 15% in that rewind |
| Read the second copy only if the first fails its digest | Half. But a second copy that went back in time is then not mended while the first is good |
| Read one chunk, not its family of 16, to *write* a version | A digest is a sum, so a step from a stale version leaves the mismatch for the next reader to find. That rewind wrote 4,000 runs, which is about 0.5 GB of chunks at 2 TiB. It needs a third state for a chunk, between unread and verified |
| Read single blocks, checked by a second level of digests | Little at peak. Ten seconds of payments clear 400,000 random pages, which lie in more than half of the 524,288 blocks |

**A wrong guess:** that a rejoin needs few versions. With receipts on cold pages it needs nearly all, so the gain lies in reading them side by side, or in not writing those pages.

## All of it together, at full size

The disk rig at 20,000 a second on a quiet 32-core EPYC, three runs each, in turn. 072706d also has the change for a [saturated disk](saturated-disk.md), and the fixes of losses.
Every run passed its checks. The memory rig was not compared.

| | abed9a6 | 072706d |
|---|--:|--:|
| Rejoin, s | 8.87, 6.48, 7.61 | 5.89, 5.93, 5.71 |
| Top rate | 25,310, 25,449, 27,390 | 26,164, 26,969, 29,206 |
| p99, quiet, ms | 24.4, 20.0, 17.7 | 21.6, 24.4, 19.6 |
| p99 in the rejoin, ms | 29.1, 22.1, 27.4 | 24.8, 19.6, 23.9 |

Only the rejoin lies outside the old range, so the one slower run with these changes did not repeat. Which change gains how much of that is not known.
On another such machine abed9a6 took 6.3 to 8.4 s.
