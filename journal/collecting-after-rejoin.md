# Collecting after a rejoin, and the spikes of p99

**Problem.** [The disk rig at 40,000 payments a second](values-in-order.md) once rejoined in 12.3 s, against a target of 7. And its p99 was 8 to 13 ms in most seconds, but 26 to 166 in a few.

**Finding.** The rejoin was slow when the collector hurried in the middle of it. The spikes came from the cache giving memory back under the lock that every miss needs.

Figures are from two quiet 32-core EPYCs. [The patch](prototypes/long-waits.patch) notes each round of the collector, and each wait of a session over 12 ms, with its callers.

## The rejoin

A node that caught up was allowed 20 KiB for each record, not 13. That is 4 GB more here, and the node takes in 5. A hurried collector has three threads in the same line for the disk as replay.

| Budget while catching up | The diverged primary, s | The same node, killed 8 s later, s |
|---|--:|--:|
| 20 KiB | 3.5; it passed the budget half a second later | **14.5**; it had 14.9 GB against 11.9, and hurried |
| 64 KiB | 3.3; 4.6 | 3.2; 3.6 |
| **64 KiB, with the two changes below** | 4.3; 5.8; 4.1 | |

Past 64 KiB, the emptiest file is at most a seventh alive. So a node that never catches up still levels off, and cheaply. A short disk lowers the budget as before.

- **Catching up now ends when the node serves.** It used to take ten short batches of replay in a row. In five of six returns those had not come 3 s after it served, and its files went on growing. The warmer and the budget of pending edits use the same signal.
- **What is left over is hurried only if it grows.** This works only in part, since it compares with the last census. Of two traced rejoins, one hurried anyway. Its files fell from 12.3 GB to 8.3 in 3.5 s and then stayed near 7.6, and it lagged by 0.2 s at most. No gain of this change alone was shown.

## The spikes

They came in the same seconds of different runs. Sessions waited 13 to 32 ms for the lock of the free frames. When the frames' share of the cache shrank, by 800 to 1,600 frames,
the merger took that lock for each of them and called `madvise` under it. That went on for 56 to 176 ms. It now gives neighbours back in one call, with no lock.

| p99, ms | Quiet | During the backup | The worst second |
|---|--:|--:|--:|
| One at a time, under the lock: the first machine | 30; 33; 35 | 28; 31; 38 | 47; 51; 72 |
| The same, by a switch, between the next two runs | 27 | 57 | 81 |
| **Together, with no lock** | 8.7; 9.4 | 12; 15 | 21; not noted |

The last run was the whole rig, and passed every check. The host was busier during the run with the switch. The targets of 5 and 10 ms are still missed. In the worst second left, flushes took up to 23 ms.

## Wrong guesses

- That replay called itself caught up too early. It did so too late.
- That flow control made the spikes. No session waited 12 ms for it in the worst seconds.

## Not done

- The hurried collector cost only 1 GB in the slow rejoin, so bytes alone do not explain 11 s. Waits for turns were not traced.
- A standby that falls behind without a restart keeps the usual budget, and may hurry while it catches up.
- A session that finds a surplus frame in the free list still gives it back under the lock.
