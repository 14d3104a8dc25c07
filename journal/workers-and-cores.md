# Workers and cores

**Problem.** In the memory rig, five nodes share 32 cores, of which a quarter or more are idle. Yet the primary's workers stand in the kernel's
run queues for 170 to 230 µs a payment. Giving each node its own cores had gained 17%.

## The options

The memory rig's shard on a quiet 32-core EPYC. Each option was switched on alone for 3 s, in random order, in each of three runs
(`bench/x_variants.py` in [the patch](prototypes/rows-frames-workers.patch)). In the first run the host withheld 165 s of processor time, against 5 and 7 in the others, so its figures say little.

| Option | Top rate, thousands | µs in run queues | p99 at 40,000, ms | Stepwise, thousands |
|---|--:|--:|--:|--:|
| None: 32 workers | 35.2 and 45.2; 49.0 and 53.6; 51.8 and 47.6 | 170 to 228 | 13, 5.2, 6.1 | 5.6, 6.1, 6.4 |
| Each worker is pinned to a core | 54.9, 53.5, 47.4 | 168 to 223 | 126, 28, 7.9 | 4.6, 7.1, 6.4 |
| To a group of four | 53.9, 51.0, 51.2 | 189 to 217 | 8.9, 6.2, 7.3 | |
| Workers ask for slices of 100 µs | 28.7, 49.5, 48.5 | 169 to 213 | 475, 5.5, 5.7 | |
| `SCHED_BATCH` for all threads | 37.0, 54.1, 54.8 | 101 to 185 | | |
| 16 workers | 51.9, 54.4, 55.8 | 86 to 111 | 706, 5.1, 484 | 8.9, 9.5, 9.2 |
| 10 workers | 46.0, 53.5, 57.3 | 35 to 50 | | |
| The primary has 14 cores, and each standby 4 | 56.4, 56.2, 58.1 | 134 to 165 | | |
| That, with 14 workers | 35.6, 61.4, 57.8 | 24 to 51 | | |
| And those pinned | 41.8, 57.4, 55.6 | 35 to 47 | | |

## What it shows

- **The time in run queues follows the number of workers, not where they are placed.** Pinned workers wait as long, so they wait for other threads, not for each other.
  Our reading, which we did not trace: a flush wakes many sessions at once, and so all 32 workers, just when the standbys and the clients run too. The idle time lies between such bursts.
- **This kernel was booted with `sched_vcpu_pack=15`,** which we suspected of packing woken threads onto busy cores. But 32 processes that only compute and sleep, with 69% of the machine idle,
  waited 3 to 14 µs for a core, against 1 when pinned. That is too little to explain it.
- **Cores of its own give a node about 12%,** and half the workers about 8%, or 50% stepwise.

At that point the default stayed. Half as many workers would halve what a node alone on its machine can compute. With 16, two of three trials had also failed to hold 40,000 a second, for reasons unknown.

## More that did not help

One shard, each option for 3 s between runs without it (`bench/x.py` in [the second patch](prototypes/gathered-workers.patch)). The host withheld a fifth of the processor time, so the rates are low.

| Option | Top rate, thousands | Workers' µs in run queues |
|---|--:|--:|
| None | 46.2, 47.6, 47.2, 47.9 | 171 to 186 |
| Flushers, senders and conduits ask for slices of 100 µs | 42.4 | 170 |
| That, and workers for 1 ms | 44.9 | 170 |
| `SCHED_BATCH` for background threads | 49.0 | 172 |
| That, with the short slices; and with workers in `SCHED_BATCH` too | 43.7; 46.3 | 179; 192 |
| `SCHED_IDLE` for background threads, with the short slices | 35.9 | 122 |
| 32 workers, each pinned | 47.0 | 126 |
| 12 or 16 workers on cores that no other thread of the nodes may use | 51.4, 51.0 | 14 |

Whatever we chose, 28 to 36% of the machine idled. We guess that the kernel will not wake a thread on a virtual core that has halted, but did not trace it.
A worker that loses its core between taking its place in the log and filling it holds up every commit. With 32 workers the flusher waited so for about 11% of the time, and with 12 for 3%.

## Decision: gather sessions

Each worker counts its time awake. As many are *open* as that keeps 70% awake, and at least eight. Between two transactions a session leaves a worker that is not open,
or one with a queue that is much busier than another. This replaces the move after a millisecond in line. A node that needs all of 32 cores opens them in about a quarter of a second.
Time awake includes time without a core. Processor time would not do: on a crowded machine each worker would look idle, and ever fewer would stay open.

One shard on a quiet 32-core EPYC, switched between runs of 2 or 3 s. The last column adds [two other changes](shared-between-workers.md), and one that gained nothing.

| Thousands a second | Spread over 32 | Gathered | With the others |
|---|--:|--:|--:|
| Eight payments in a round trip | 59.4, 55.8, 62.6 | 61.8, 62.9, **38.8** | 67.4, 68.5, **51.6** |
| The workers' µs for each | 120, 139, 129 | 119, 122, 135 | 111, 112, 120 |
| Their µs in run queues | 145, 182, 158 | 66, 81, 78 | 66, 66, 75 |
| Without receipts | 122.8 | | 141.5 |
| Singly, from 512 clients | 47.9 | | 52.4 |
| **A round trip for each statement** | 5.6, 6.6 | **13.3, 13.2** | |
| Reads by key, from 12 clients | 110 | 110 | |
| **From 32** | 52, 50 | **135, 141** | |
| **From 128** | 131 | **294** | |
| At 40,000: p99, ms | 18.8, 11.0 | | 16.4, **195** |
| The machine's µs for a payment | 375, 410 | | 401, 438 |

The third round is worse. The host withheld 217 s in all, and the two runs after it were slow too, so we take it for a slow spell, but did not show that. Those two tried
85% and 55% awake, gave 47.1 and 46.5, and so decide nothing. In the run with a p99 of 195 ms, flow control held writes back.

- **Short requests gain most,** since each of them used to wake a worker. We had expected reads to lose, and did not find out why 32 spread readers were slower than 12.
- **At a fixed 40,000 nothing is gained.** The targets of 100,000 payments, 235 µs and 5 ms are all missed. The machine gives about 23 cores' worth, and a payment takes 335 µs of that, less than half of it on the primary.
  Each synchronous standby's sender and conduit also run for 8 or 9 µs a payment, and wait nearly as long for a core, so those single threads are the next limit.
- A node with eight cores or fewer has all its workers open. Only the rule for moves changes there, and that was not timed on a quiet machine.
