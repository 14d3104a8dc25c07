# Threads or tasks

**Problem.** On 8 cores, 0.2.1 spent 175 µs on a cached payment and 320 µs on a cold one. A profile put about half in the kernel,
mostly in waking and switching threads. Peak needs 130 µs. [The earlier choice](client-connections.md) of a thread for each
connection had been made by reasoning, on 32 cores, with an engine that did nothing.

## The options

| Option | Commit | What it is |
|---|---|---|
| Threads | `321819a` | A thread for each session, with the same pipeline batching, read-ahead and cache as the next row |
| Tasks (chosen) | `09dcf22` | A fiber for each session, on a worker for each processor, with one io_uring a worker |

Five machines of 8 cores, cold data, TLS, 128 clients that send eight payments at once. Three alternated runs of 10 s;
[Performance of 0.3.0](performance-0.3.0.md#on-separate-machines) has the method.

| | 0.2.1 | Threads | Tasks |
|---|--:|--:|--:|
| With receipts, thousands a second | 14.1, 14.9, 13.9 | 29.8, 34.1, 26.5 | 39.7, 38.0, 35.5 |
| µs of the primary's processor | 292, 279, 302 | 140, 118, 158 | 110, 123, 120 |
| p99, ms | 97, 96, 99 | 151, 108, 262 | 124, 77, 87 |
| Without receipts, thousands a second | 23.4, 29.1, 26.6 | 70.8, 68.3, 52.5 | 82.2, 61.4, 68.3 |
| µs | 185, 142, 158 | 72, 76, 98 | 61, 73, 71 |
| p99, ms | 59, 48, 54 | 36, 34, 49 | 23, 30, 29 |

Tasks led in rate in all three rounds with receipts, and had the lower p99 in all six pairs. Without receipts the rates overlap.
**Most of the gain over 0.2.1 is not from fibers.** Threads get it too, from one wait for the log in a pipeline, reading ahead,
and [fewer page writes](cold-pages.md). Fibers add about a quarter with receipts. They count for more when clients send one payment
at a time, since nothing then shares a switch.

That case was compared on one machine, with three nodes on one disk and the primary pinned to 8 cores:

| µs of the primary's processor, three runs | Threads, `7f0af43` | Tasks, `72d0c4e` |
|---|--:|--:|
| Cached `ledger` | 92, 86, 82 | 65, 59, 65 |
| Cold `payments` without the receipt | 231, 219, 243 | 154, 153, 170 |
| With it | 271, 254, 249 | 233, 229, 217 |

The cold rows flatter tasks: `7f0af43` throttled its read-ahead as bulk work, which I saw only when eight payments at once ran
slower than one (9,000 to 11,000 a second against 13,000 to 17,000). `321819a` mends that. With receipts, threads had the higher rate in two of
those three runs, and at 2,000 a second the lower p99 (4.5, 17, 4.0 against 40, 47, 4.4 ms). That was before
[the scheduler's last change](disk-scheduler.md), and was not repeated.

Against 0.2.1, a cached payment fell from 76, 85, 85 to 61, 61, 63 µs (`531e659`). That is a quarter, and the target was half.

## Also tried

| Idea | Result |
|---|---|
| Link-time optimisation | 60, 56, 59 µs on `ledger`: 6 to 8%. Left out, for what it adds to each of the many test links |
| Huge pages for `malloc` | No gain |

## Wrong guesses

- **That a pipeline shared one wait for the log.** It did on one machine, without TLS. Under TLS each Sync came in a record of its own, and
  the session saw an empty buffer and waited for the commit. Only the separate machines showed it: 17,700 a second became 42,000 (`734e31a`).
- **That one runtime would shrink the count of special cases.** It removed `DiskQueue`, the gentle flush and the restore's switch
  that lifted it. But the features of the same version added more than that, and services kept their threads:

| | 0.2.1 | 0.3.0 |
|---|--:|--:|
| Threads of an idle primary | 49 | 56 |
| Of an idle standby | 36 | 48 to 53 |
| An idle node's share of a core | 0.38% | 0.85% |
| Places that sleep | 55 | 79 |
| Tuning constants outside `sql` | 261 | 413 |

Still outside the disk scheduler are the backup's `Pace`, its reaction to the node's activity, and the slow freeing of old log.
