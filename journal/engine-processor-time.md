# Processor time below SQL

**Problem.** A cached payment without a receipt, eight in a round trip, cost 0.3.0's primary about 50 µs against a floor of 11.
A profile gave a fifth to descents, which waited for memory; a tenth to diffing and logging; and a quarter to the kernel, mostly
for waking the flusher, the sender and the reader of acknowledgements after every few commits.

## How small gains were told apart

One virtual machine of 8 cores: the primary on three, a standby on two, clients on three. TLS, 200,000 accounts, and a cache of
2 GiB, or 128 to 192 MiB for *cold*. *Eight* is 128 clients with eight payments in a round trip, and *singly* 768 with one.

| Method | 95% interval | Time |
|---|--:|--:|
| Two builds, six alternated runs of 2 s | ±8% | 1 minute |
| Both running, their clients stopped and continued in turn every 250 ms | ±3 to 5% | 1 minute |
| **One process with a switch for each change, all set at random every 85 ms; then a regression** | ±2% | 30 s for twelve changes |

The machine's speed drifts by a fifth within a minute. The second method once showed the changes to the workers as costing 9.8 ±5.3%,
which the third could not find; we suspect that each process keeps a bias of its own. The switches were never committed.

## What each change gains by itself

Per cent of the primary's processor time for a payment. Two figures are two runs; bold ones exclude zero.

| Kept | Cached, eight, no receipt, ±1.7 | Cached, singly, ±2 | Cold, eight or singly, ±3 |
|---|--:|--:|--:|
| A pipeline's descents side by side, also when nothing is read from disk | **−9.0** | **−2.3** | |
| Flushes no closer together than requests wait for a processor, up to 1 ms | **−5.3, −6.4** | −1.5, −1.0 | +1.4, −0.1 |
| A node's slots and fences prefetched together | −1.6 | −1.3 | |
| A short edit's checksum in one pass, with a carry-less multiplication | **−1.8** | −1.0 | |
| A lane for each worker | −1.5 | −1.6 | |
| The next session's stack prefetched | +0.1, −1.6 | −1.7, **−2.2** | −0.3, −1.3 |
| The log's ring prefetched 1 KiB ahead | −0.5 | −1.8 | |
| A new cell tried below the newest, before any list of gaps | +0.4 | −0.4 | |
| Holders of rows before new requests | −1.1, −0.7 | −0.7, +0.2 | −1.7, −1.9, −0.4, −2.0 |
| Sessions move to an idle worker | +1.6, +0.9 | +0.9, +1.0 | −2.2, **−3.3**, +2.1, +1.2 |

Encoding edits straight into the ring takes a receipt from four copies to two between `txn` and the log. Together with the checksum and the
ring's prefetch it gave −1.7 ±3.0%, so by itself nothing that shows. Searching gaps from the top, and stopping at the first, had no switch;
`find_gap` fell from 3.0% of the samples to 0.9%.

The last two rows are for waiting time, not processor time.

- **Holders.** With a round trip for each statement, where the busiest row is the limit, the rate rose by 3.5 ±2.1%.
- **Moves.** With 48 busy connections that all landed on one of three workers, the rate went from 30,500 to 45,500 a second. Where all workers
  queued, the moves cost about 1%, so a session now moves only to a worker whose own delay is under 250 µs.

## Why the flush follows the queue

A fixed gap of a millisecond would add half of one to every commit on a quiet node, and hold eight clients to 8,000 commits a second. A gap that follows
the rate of commits has the second fault too. The time that requests already wait for a processor is zero when there is time to spare. It cannot feed itself:
a group of commits that is released together waits, on average, less than half the gap that gathered it.

## What did not help

| Tried | Commit | Cached, eight | Cached, singly | Cold |
|---|---|--:|--:|--:|
| The cycle counter as a gate before the clock | `ade914f` | +0.7 | 0.0 | |
| Reading the clock in one statement of four | `e090066` | +0.2 | −0.2 | +1.8, −2.0, −1.2, +0.7 |
| A further pass that prefetches each key's cell | `b98a85a` | −0.8 | −0.8 | +2.4, +2.6, +1.3, +0.8 |
| Gaps between flushes of up to 4 ms, under long queues | | −1.7 | −0.5 | +1.9, −3.0 |
| Shipping every 512 KiB, not every 128 | | −1.5 | −0.8 | +1.5, +0.6 |
| The ring prefetched 9 KiB ahead | | +1.2 | +0.8 | +1.1, +1.6 |
| A busy worker visits the kernel every 300 µs, not every 50 | | | | −0.6, −2.2 |
| TLS buffers freed between calls, so that sessions share them | | −0.8 | +0.5 | |

Visiting the kernel less may be worth 2% when cold, but it delays every read of a busy worker, so it stays as it was.

## Wrong guesses

- **That the clock's cost was its wait for earlier loads.** It has 3% of the samples, but a bare `rdtsc` was no cheaper, and skipping
  most of the workers' readings did not show either. Probably the samples are other code's cache misses, which the clock waits for.
- **That a receipt's copies matter.** A cached copy of 7 KiB takes 0.06 µs. What costs is the first touch of the cold frame and the cold ring.
  Its three checksums before the log, one of them over zeros, are left for the same reason.
- **That pacing flushes would help single payments most.** It helps small transactions in pipelines, where the flushes were the largest share.

## All together

`2888610` against 0.3.0, by the second method. It includes the changes to SQL and to the page store up to then, and not the [guided build](profile-guided-build.md).
The target of half is missed in every row.

| µs a payment, median and range | 0.3.0 | `2888610` | Change |
|---|--:|--:|--:|
| Cached, eight, no receipt | 55 (53 to 67) | 46 (44 to 48) | −21 ±10% |
| The same, in a slow spell of the machine | 74 (64 to 80) | 60 (56 to 68) | −18 ±6% |
| Cached, eight | 110 (101 to 116) | 88 (80 to 92) | −19 ±3% |
| Cached, singly | 207 (183 to 228) | 147 (134 to 164) | −29 ±4% |
| 112 MiB of cache, eight; slow spell | 194 (186 to 204) | 201 (195 to 210) | **+3 ±3%** |
| 112 MiB of cache, singly; slow spell | 316 (285 to 363) | 272 (257 to 310) | −15 ±5% |

Why the cold pipeline gained nothing was not found out; the same `cache_size` now holds fewer frames. At 1,000 payments a second, p50 was 3.7 ms against 4.2, and with eight
clients flat out 4.6 against 4.5, both while the disk was slow.

## What is left

No function below SQL now has much over 2% of the samples. Singly and cold, the kernel has 37%: 15 for submitting reads and polls, and 10 for
sending, which on loopback includes the receiver's side and waking it. Not tried: registered buffers and files, TLS in the kernel, one write with
`RWF_DSYNC` for a flush, and descents without latches. Contention among eight workers was not measured: with five, the clients and the standby were the limit.
