# The convoy on busy rows

**Problem.** A prototype had found that under overload two thirds of the time goes to waiting for rows, and that waking all of a row's waiters gains 18%.
A release wakes only the first in a queue, and the second wakes only when the first has run. So a queue moves by one for each wake-up, however long the row stands free.

## The options

Waking all costs the square of a queue's length, so we tried bounded forms: a waiter that leaves, or a release, *calls* a few more for one look each.

The memory rig's shard on a quiet 32-core EPYC, flat out. Each option was switched on alone for 3 s, in random order, in each of three runs
(`bench/x_variants.py` in [the patch](prototypes/rows-frames-workers.patch)). In the first run the host withheld much processor time.

| Clients | Option | Thousands a second | µs a payment waits for rows |
|---|---|--:|--:|
| 64, with eight payments in a round trip | None | 35.2 and 45.2; 49.0 and 53.6; 51.8 and 47.6 | 9 to 17 |
| | Wake all | 40.1, 51.7, 51.4 | 5 to 9 |
| | One that found the row free at once calls two | 51.8, 53.9, 52.2 | 8 to 13 |
| | Calls four | 49.3, 48.1, 54.5 | 7 to 12 |
| | Every one that leaves, and every release, calls four | 50.7, 54.0, 52.0 | 6 to 8 |
| 64, stepwise | None | 5.6, 6.1, 6.4 | 5,400 to 6,400 |
| | Calls four | 5.6, 6.3, 6.1 | 5,600 to 6,300 |
| 900, with eight | None | 38.2, 45.2, 17.4 | 17,700, 16,500, 640 |
| | Calls four | 34.2, 44.3, 44.3 | 9,200, 17,700, 17,900 |

In the trial that made 17,400, a payment waited 36 ms for frames instead. We did not find out why.

With 512 clients on a crowded machine, where only the waits say much:

| Option | Thousands a second | ms a payment waits for rows |
|---|--:|--:|
| None | 36, 43, 40 | 6.6, 6.5, 7.2 |
| Wake all | 49, 39, 49 | 2.2, 3.2, 1.9 |
| Calls four | 30, 35, 34 | 0.9, 4.6, 8.1 |
| Every one that leaves, and every release, calls four | 38, 37, 47 | 2.7, 4.9, 3.6 |
| Calls sixteen | 39, 42, 32 | 4.0, 3.1, 4.8 |
| Later, on a busier machine: none | 3, 31, 27 | 14.9, 7.4, 13.2 |
| Whoever has waited before in its transaction joins in second place | 36, 32, 31 | 7.1, 9.4, 10.4 |
| Whoever keeps others waiting does | 48, 41, 42 | 6.2, 8.3, 7.9 |

## Decision

**The queues stay as they are.** No bounded option showed a gain in the rate on the quiet machine.

- **The rigs have no convoy.** With their 64 clients, rows take 1% of a payment's time. We had assumed one, and spent most trials there.
- **With 512 or 900 clients there is one.** It takes half to five sixths of the time, and p99 is 0.5 to 1 s. It costs about a tenth of the rate, since the other sessions keep the processors busy.
  Even waking all left p99 at 450 ms or more, so the slow hand-over is not its whole cause.
- **Stepwise, calling more waiters changes nothing.** The busiest row is then really held, through its holder's round trips.

**Next to try,** on a quiet machine with 512 clients or more: calls at every release, together with the last row. A holder of the busiest row that
joins the end of another queue holds everybody up for that long. It also remains true that a newcomer takes a free row before those who wait, and that nothing bounds how often.
