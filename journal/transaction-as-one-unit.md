# Running a transaction as one unit

**Problem.** Statements, protocol, descents and versions cost 0.6.0's primary 73 µs a payment, and 123 when payments come singly, against a floor of 6.
The aims were 0.65 of its processor time for single payments with TLS, and 1.3 times its rate for four other ledgers and for `COPY`. **They are missed.**

## Where the time goes

A primary and a standby in memory, on a 32-core EPYC that counts no instructions, with everything cached. Before any change, 0.7.0 took 1 to 10% more
processor time than 0.6.0 for five of the six loads, and 5 and 50% more in two runs of `cards`. That is within the noise, and no function of rights, audit or SERIALIZABLE was among the busiest.

| | Instructions, thousands | One session alone, without a network, µs | The primary's workers under load, µs |
|---|--:|--:|--:|
| A payment, singly | 161 | 25 to 31 | 146 |
| `guarded` | 247 | 46 to 50 | 198 |
| `journals` | 185 | 21 to 34 | 157 |
| `cards` | 109 | 14 to 18 | 294 |
| `wallets` | 100 | 17 to 20 | 239 |

**So three quarters or more of the cost is not the statements' instructions.** It is lines that another core wrote last, a session's own state that has left the cache
since its last request, and the kernel. In `cards` the kernel has 53%, and 11% is waking the client or a thread. In `wallets`, polling for the standby's echo and for the next request has 21%.
Binding, with its locks and snapshots, has only 6% of a payment, so one plan for a whole transaction could not have saved much, and was not built.

## What each change gains by itself

The machine's load was about 100. So one process switched one change at random, every 15 ms, in the order on, off, off, on or its reverse.
Those figures are per cent of the workers' processor time, with 95% intervals. Instructions are callgrind's, for one transaction or a hundred rows.

| Kept | Gain |
|---|---|
| A session's state is prefetched when its request comes | Singly **−3.3 ±2.1**; `cards` −3.8 ±4.1 |
| A write that starts at once keeps the locks and the snapshot of its Bind | `guarded` **−3.0 ±2.4**; singly −0.7 ±2.1; `cards` −2.9 ±4.4 |
| A session counts its uses of the catalog apart | 5.6% of `guarded`'s samples were that count, or the version beside it. None of those functions is now among the first thirty |
| Compiled routines are at hand for each thread | Likewise, for 0.8% |
| Arenas and values allocate and append less | `guarded`: 30,000 instructions in `malloc`, `free` and appends became 21,000 |
| Long edits are compared by vectors, and runs measured once | A payment's comparing: 10,400 instructions became 7,700. Callgrind cannot run the vectors of the body check |
| A leaf's search and sort | `guarded`: 11,800 instructions became 7,100 |
| `COPY` splits, checks and counts with less | 676,000 instructions became 588,000, with the three changes above |

## Against 0.6.0

All of these together, with the release's other changes up to `3e62b338`. A primary and a standby ran flat out for 2 s, in turn with 0.6.0, and their books were checked.
Other work kept the machine's load near 100, so the rates say little. **Only `COPY` clearly takes less processor time.** No quiet machine was free for this.

| Three runs | 0.6.0's µs | Now | 0.6.0's thousands a second | Now |
|---|--:|--:|--:|--:|
| A payment, singly, with TLS | 175, 173, 168 | 183, 183, 173 | 22.2, 22.2, 21.8 | 22.2, 21.8, 19.3 |
| `cards` | 456, 475, 473 | 464, 437, 463 | 5.4, 4.3, 4.7 | 4.6, 5.3, 4.9 |
| `journals` | 170, 152, 171 | 169, 163, 163 | 14.3, 12.9, 12.1 | 15.8, 15.7, 14.8 |
| `guarded` | 161, 154, 178 | 162, 151, 175 | 15.1, 16.8, 13.4 | 15.9, 16.3, 12.0 |
| `wallets` | 389, 350, 338 | 375, 354, 343 | 4.8, 6.0, 7.3 | 5.8, 5.4, 6.0 |
| `COPY`, a thousand rows | 1,170, 1,110, 1,220 | 1,100, 1,010, 1,000 | 1,187, 1,014, 1,001 | 1,025, 1,272, 1,229 |

Run at the same time as the build before these changes, `guarded` had taken 125, 115 and 125 µs against 162, 145 and 132. Why that gain is missing above was not found out.
At 3,000 a second, side by side with 0.6.0, `guarded` took 3% less, and single payments the same.

## Tried and dropped

Switches of one build on a quiet machine, three runs of a second each. Its host withheld up to a third of the time, and the same setting varied eightfold, so only runs next to each other say anything.

| Option | Result |
|---|---|
| An idle worker spins for 10 or 50 µs before it sleeps | `cards`: 34,200 and 34,400 a second beside 30,400, and then 30,600 and 34,600 beside 31,800. No less processor time |
| Workers pinned to cores; the heap on huge pages; no prefetching of the log's ring | Nothing shows |
| No polling for the next request | `wallets`: 228 µs beside 262, at the same rate, in one pair. [Few clients need it](confirming-reads.md) |
| No echo line either | Half the rate or less |
| **Workers kept 90% awake, and as few as two** | From 10 to 30% less processor time for every load, and 5 to 30% less rate. It is the largest effect found, and a trade-off |
| Inner nodes are passed without a pin or a latch: the commit of that name, which is reverted | `guarded` −1.2 ±2.3%; singly −0.5 ±2.0; `cards` +0.5 ±4.6. Pins fell from 2.5% of `guarded`'s samples to 0.8%, and the peeking took 1.6%. No gain was proved, and TSan cannot check such reads. The runs beside 0.6.0 above had it |
| A foreign key to a row just inserted reads no page: the commit "Check a child against a parent that was just inserted without reading it", which is reverted | `guarded` −1.9 ±2.8%, so no gain was proved. It also halved the lookups that `StubsOfLeaves` counts, from about 60 to its bound of 30, and ten seeds of 24 then failed. The runs beside 0.6.0 above had it |
| `-O3 -fno-plt` | 1 to 3% fewer instructions, and a tenth more code |

## Wrong guesses

- **That rates by `pgbench` follow the server's processor time.** `cards` gave 31,000 a second from four threads and 36,000 from twelve, with about a third of the machine idle. We guess that the waits for a standby decide, but did not trace that.
- **That the roots' latches were costly.** Taking them away hardly shows on eight to twelve workers. It may on more.

## Not built

Parsing a `COPY` on a second thread, which is 42% of its instructions. Receiving through the ring, and not by a poll and a call. Prefetching what a session's state points to.
