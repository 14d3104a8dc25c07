# What limits the memory rig's top rate

## Problem

The aim was 1.5 times 0.6.0's top rate on five nodes in memory, at 0.6 of its processor time. [A cheaper body check](carrying-the-body-check.md) had saved 8 µs a payment, and the rate had not risen.

## The limit is the commit's latency

The rig's 64 clients have 512 payments under way, so the rate is 512 divided by a round trip. A quarter of the machine idles, and the clients take about one core.
Scratch code ([the patch](prototypes/commit-timeline.patch)) noted when each stage passed a position, in all five processes. These are medians in ms after a commit record was filled, on a 32-core EPYC whose host withheld 1 to 8 cores.

| | With receipts, three runs | One conduit, 256 clients | Four conduits, 256 clients | Without receipts |
|---|--:|--:|--:|--:|
| The primary has flushed | 0.6 to 1.1 | 1.2 | 1.9 | 0.3 |
| A sender has begun on it | 0.2 to 0.3 | 1.1 | 0.4 | 0.3 |
| A standby has received it, or later log | 0.7 to 0.8 | 2.1 | 1.4 | 0.5 |
| It is in that standby's ring | 1.6 to 1.9 | 2.2 | 4.1 | 0.6 |
| That has flushed | 2.0 to 2.9 | 2.5 | 4.9 | 0.7 |
| The primary has heard so | 2.4 to 3.2 | 3.0 | 5.5 | 1.0 |
| It is saved | 2.6 to 3.5 | 3.7 | 6.1 | 1.1 |
| Thousands a second | 53 to 56 | 63 | 57 | 120 |

The three runs differed in the pause between flushes, none or 1 ms, and in how many workers were open. None of that moved the rate.

- **A commit waits a third of the round trip, and most of that for the receipts to reach a standby's ring.** More clients lengthen that queue, and add waits for rows.
- **That stage takes only about 7 µs a payment, or 0.4 of a core.** We guess that its thread waits as long again behind those that it wakes, as [an earlier entry](workers-and-cores.md) found. That was not traced.
- **So a saving in the workers hardly moves the rate.** They run for about an eighth of a round trip, and 8 µs is a fourteenth of that.
- **`LogRing::reserve_with_time` was a wrong suspect.** It is not among the primary's 62 busiest functions, the last of which has 0.33%. We found nothing else that took the gain back.
- **A fresh virtual machine is slow until its memory has been touched.** Its first two runs gave 33,000 and 46,000 a second, with the flusher alone at 0.9 and 0.6 of a core. A third, on three nodes, gave 75,000 at 0.3.

## What was changed

One build was switched between runs of 3 s, three times each, on three nodes of a crowded machine. Only processor times mean anything there.

| Change | Whose µs a payment | Before | After | Kept |
|---|---|--:|--:|---|
| Send from the ring | The primary's senders | 7.3, 7.3, 8.0 | 6.6, 6.9, 7.8 | Yes |
| Append directly while the ring has room, and not only 1 MiB past the flush | A standby's conduits | 4.3, 3.9, 4.5 | 4.0, 4.2, 4.6 | Yes: no gain shown, but a constant fewer |
| One conduit in place of four | The same | 4.0, 4.2, 4.6 | 3.7, 3.8, 4.5 | No. Real links need several |
| Replay wakes its workers from 4,000 edits on, not 1,000 | Replay | 11.0, 12.5, 13.3 | 10.0, 12.5, 13.0 | Yes |
| Warm the record that follows a large one | The same | 10.0, 12.5, 13.0 | 9.8, 12.9, 12.4 | Yes |
| | The task that cuts chunks | 1.8, 3.2, 2.5 | 1.6, 2.4, 2.1 | |

The first two were switched together, but concern different processes. The ring cannot be held while a standby is slow, so a sender writes what the socket takes at once, and copies only the rest. With TLS it still copies all.

Listing a chunk's changes for runs now sorts 16 bytes for each edit, where it kept 72, and overlays a page's edits in a bitmap. That fell from about 14% of the archiver's samples to 6%.
Those are two single profiles, with other changes between them.

**We had expected far more from the copies.** A prototype on a Xeon had gained 4.5 ±4 µs by sending from the ring. On this processor it is a tenth of that.

## Against 0.6.0

**Both aims are missed: the top rate is about 1.1 times 0.6.0's, and a payment at peak takes 0.8 of its processor time.** The rates overlap.
07fb6469 has the release's other changes too. Most of the primary's gain is probably that of inserts that read no leaf, since its reads fell from 1.8 a payment to under 0.1.

The two ran in turn on a quiet 32-core EPYC whose memory had been touched. The shard and load were those of `bench/rig.py drill --on-disk none`, for 6 s flat out and 6 s at 40,000 a second.
There was no backup or failover. Every node's books were right, and their pages equal.

| | 0.6.0 | 07fb6469 |
|---|--:|--:|
| Top rate | 62,127; 65,174; 71,760 | 66,262; 73,311; 74,424 |
| Five nodes' µs a payment, flat out | 361; 360; 347 | 342; 324; 328 |
| The same at 40,000 | 406; 404; 372 | 359; 327; 312 |
| The primary's part of that | 170; 176; 166 | 152; 143; 140 |
| A synchronous standby's | 58; 55; 51 | 49; 46; 42 |
| The archiver's | 81; 76; 65 | 71; 55; 53 |
| p99 at 40,000, ms | 8.2; 7.3; 7.3 | 9.4; 7.6; 7.6 |

Flat out, 19 of the 64 sessions wait for a standby, 12 for the local flush and 11 for a worker, and 7 run.

## Not built

| Idea | Share that it could save | Why not yet |
|---|---|---|
| Receive into the ring, with its free room as the window | A fifth of the conduits' time, which is on the stage above | Chunks overlap and come twice, so it replaces the assembler |
| Wake sessions outside `Quorum`'s lock, and each worker once | The waking takes 0.04 to 0.2 ms of each commit | `Watermark` must raise and wake in two steps |
| A large value takes no frame | 2.3% of the primary for the frame, and 1.3% for clearing and comparing it | A page's version may name only a saved record, so something must hold the page until then |
| Pools of buffers for runs | Page faults were 7% of the archiver before the change above | |
| A pipelined transaction as one unit | Binding and starting statements take 11% of the primary | |

The rest of the primary is flat. Apart from copies and task switches, no function has more than 2.5%.
