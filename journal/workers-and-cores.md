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

## Decision

**The default stays:** a worker for each core that the process may use. Half as many would halve what a node alone on its machine can compute, and a node cannot see how
many others share its cores. With 16 workers, two of three trials also failed to hold 40,000 a second, one of them on a quiet host, and we do not know why.
Nodes that share a machine should each be started on cores of their own, as with `taskset`. A node then starts that many workers.

**Next to try:** keep sessions on few workers, and open another only when those are mostly busy. The present signal for moving a session, a millisecond in line, is too coarse for that:
short reads would stay on half the cores. The count of cores also ignores a container's quota of processor time.
