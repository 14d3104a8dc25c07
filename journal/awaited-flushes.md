# Flushes that somebody waits for, and one conduit

## Problem

[An earlier timeline](what-limits-the-top-rate.md) blamed the memory rig's top rate on a commit's wait of 3 ms, of which 1 ms lay inside a standby. The aims were 1.5 times 0.6.0's top rate, and 0.6 of its processor time at 40,000 payments a second.

One build was switched between runs of 3 s ([the patch](prototypes/commit-switches.patch)), with the shard and load of `bench/rig.py drill --on-disk none` on a 32-core EPYC. These runs did not check the books.
The host withheld up to 8 cores in the first pass and up to 2 in the second, and the same setting gave 64,000 and 80,000 within one pass. **So rates decide little here. Counts and the stages' times do.**

## Flat out

| Two passes, in opposite orders | Thousands a second | In a standby's ring, ms | Saved, ms | p99, ms |
|---|--:|--:|--:|--:|
| As it was: four conduits | 47; 63 | 2.1; 1.8 | 3.5; 2.9 | 32; 23 |
| Wake-ups in batches, outside the lock | 42; 66 | 2.0; 1.7 | 3.3; 2.6 | 41; 23 |
| That, and one conduit | 53; 69 | 1.6; 1.1 | 3.1; 2.1 | 27; 23 |
| **That, but more conduits if it is busy** | 62, 63; 64, 80 | 1.1, 1.1; 1.1, 1.0 | 2.2, 2.3; 2.2, 1.9 | 29, 24; 25, 19 |
| One conduit, and it flushes by itself | 67; 82 | 1.6; 1.5 | 2.4; 2.2 | 23; 19 |
| One conduit, with Reno in place of BBR | 44; 82 | 1.6; 0.8 | 3.2; 1.6 | 38; 20 |
| One conduit, and pieces of 1 MiB | 53; 75 | 1.5; 0.9 | 2.8; 2.0 | 30; 21 |
| One conduit, and workers poll for 100 µs | 43; 77 | 1.7; 1.3 | 3.3; 2.3 | 40; 18 |
| One conduit; flushers, senders and conduits at niceness −15 | 58; 52 | 0.5; 0.6 | 1.1; 1.3 | 48; 43 |
| That, with slices of 100 µs | 70; 63 | 0.4; 0.3 | 0.6; 0.6 | 36; 37 |
| One conduit, and those threads in `SCHED_FIFO` | 62; 57 | 0.3; 0.3 | 0.4; 0.5 | 36; 41 |

- **The commit's wait is not the limit, as we had thought.** With priorities it fell to a fifth, and the rate stayed. Flushes doubled, each with its wake-ups, and a payment took more processor time. At 80,000 the nodes use 24 cores.
- **The millisecond inside a standby was the wait for the slowest of four stripes,** not their copying. With one conduit, log is in the ring 0.08 ms after it has come. Larger socket buffers changed nothing on a crowded machine.
- **Batched wake-ups** took the time from a save to the end of the waker's work under the lock from 0.1 ms to under 0.01.

**Decision.** A standby uses one conduit until that is busy two thirds of the time, from a chunk's first byte until the log has it. A full link and a slow cipher both show that way.
By that rule alone, a link of 600 KB/s carried a burst 5.6 times to two standbys: no chunk ended for seconds, which passed for a calm, so the conduits changed again and again. A lag of 100 ms now counts as busy, which leaves 3.2 copies. The change to several conduits was not run between machines.
Priorities were not taken: they need rights, and made the tail worse.

## At 40,000 a second

The load sends 5,000 pipelines a second, and **the primary flushed 12,000 to 15,000 times.** Each commit woke the flusher, though its session went on to the next.

| | Flushes a second: the primary; a standby | µs: the primary; five nodes | p50; p99, ms |
|---|--:|--:|--:|
| 0.6.0, two runs | | 183, 187; 441, 480 | 2.3, 3.1; 44, 11 |
| As it was | 12,500; 5,000 | 161; 403 | 2.2; 8.4 |
| With the changes above, two runs | 14,200, 15,200; 6,400, 7,000 | 183, 164; 404, 350 | 2.1, 2.0; 6.6, 5.6 |
| That, with 600 µs between flushes | 1,400; 1,300 | 145; 317 | 2.7; 7.1 |

**Decision: a flush is due when somebody waits for it.** A fixed gap saves most, but a few clients that wait for each answer would pay it on every commit, and no cheap sign tells them from a steady stream.
`flushed` and `saved` tell the log of each waiter, so no caller can forget to. Payments that come singly flush as often as before.

**Its gain was not measured on a quiet machine.** In simulated time, 200 pipelines take under 300 flushes. By arithmetic, 5,000 flushes a second save about 30 µs a payment.
On a crowded machine, where queueing already spaces flushes out, all changes together took five nodes from 320 and 313 µs to 279 and 278 in overload, one build after the other. The books were right and the pages equal.

## One client

Three nodes on one disk, without receipts. The waiter starts the shipping, so senders and flusher wake side by side.

| Median commit, ms | |
|---|--:|
| 0.5.0 | 0.79, 0.61; 0.84, 0.66 |
| 0.6.0 | 0.93; 0.91 |
| As it was | 0.78; 0.82 |
| **The commit starts the shipping** | 0.69; 0.78 |
| A standby's conduit flushes by itself | 0.65; 0.68 |
| Both | 0.60; 0.69 |

The conduit's own flush was not taken. A hung disk would then stop the receiving and relaying of log, and hold up the end of a stream.

## Replay

A quarter of replay waited for stubs and for the ends of pending edits. Each has a latch, and taking one waits for all earlier trips to memory. Now sixteen latches are taken first, and the trips overlap.
**One pair of runs showed almost no gain:** a synchronous standby's reader went from 9.6 µs to 9.3, and all of another's replay from 13.4 to 12.7.
On the crowded machine, with a smaller cache, replay went from 11.2 to 12.2 µs to 9.8 to 10.5. Checkpoints fell from about 3.0 to 2.3, since sealing a spill no longer copies it twice.

## Not built

| Idea | Measured share, µs a payment | Why not |
|---|--:|---|
| The ring as the window | Under 0.5 on each standby | One conduit seldom uses the window. `log_buffer` may be 4 MiB, which is too small for one |
| A large value takes no frame | About 4 | Something must hold the page until its record is saved |
| Archive from the ring | About 1 | An upload would hold the ring |
| TLS without a second copy | Not measured | The rig has none, and a copy within the processor's cache is cheap |
| Cheaper runs | Listing 2.2, merging 1.3, cutting 0.2, zstd 1.8 | No function has a tenth of it. zstd's fastest level saves 0.3, for 9% more bytes |
| Another design of replay | 10 to 13 on each standby | A payment has 18 edits with 60 runs. Sorting them by page, as runs do, alone takes a third as long |

## Parts and floors

At 40,000 a second, before flushes waited for a waiter; one run. The floors are by arithmetic, for a disk that copies without the processor.

| µs a payment | The primary | A synchronous standby | Another | Floor |
|---|--:|--:|--:|--:|
| Sessions | 97 | | | 22 |
| Shipping, relaying and acknowledgements | 26 | 4 | | 5; 3 |
| Receiving | | 9 | 6 | 2 |
| Writing the log | 14 | 8 | 5 | 1.4 |
| Replay | | 10 | 13 | 2 |
| Merging and checkpoints | 4 | 7 | 7 | 1 |
| Collecting kept log | 9 | 7 | 9 | 0.5 |
| **All threads** | **161** | **45** | **40** | **30; 9; 7** |

The archive and its runs add about 25, and five nodes took 357 against a floor of 68.
