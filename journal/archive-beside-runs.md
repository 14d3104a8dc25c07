# The archive beside runs

**Problem.** Once [runs](frames-and-runs.md) were made, a full backup on [the memory rig](rigs-0.5.0.md) at 40,000 payments a second took 68 to 128 s, not 19.
Its p99 was 0.6 to 1.5 s, the archive was up to 8 s behind, and the archiving node held 1.8 GiB more.

## The cause

A build that timed each stage of the archiver showed a chain:

1. A small transfer counted as a cache miss, also in the repository. Runs bring many: heads and directories. They are slower beside bulk work, so the device
   kept its window at 1 to 7 MiB, for clients that did not exist.
2. The archive shared that window, in order of arrival, with up to 96 readers of a merge. Writing a chunk took 430 to 1,100 ms, not 5.
   The disk itself changes every 10 to 30 s between 1.3 to 2.5 GB/s and 450 MB/s, and peak makes 330 MB/s of log.
3. A run maker that was behind had no memory for new lists. It then read their log back too, at 120 to 410 MB/s, and stayed behind.
4. The backup gave way to the archive, down to its least rate. **Payments waited in flow control, for the archive,** once at 171 MB of log a second.

The slower restore was not traced. It replays all log since the backup's start, so a long backup would explain it. After a short one it took 5.8 s with runs and 5.6 without.

## The changes

- A repository's small transfers go at once, but do not steer the window.
- New runs are made from memory, whatever was missed. Missed runs and merges have their own tasks, and are paced like backups, a little more meekly.
- A node's heaps keep at most 4 MiB free at their ends. glibc would let each keep 64.
- Writes wait for the archive only once it lacks more log than the nodes have room left for. The price: a repository that carries
  between half and all of the load now falls behind, as a slower one always did.
- A folder gets no run unless a GiB stays free.

## Measured

The memory rig up to its backup, with the repository on the disk of a quiet 32-core EPYC. **One run each,** and the disk's spells differ between them.

| | Before | Only the window | All but heaps and room | With heaps | No runs at all |
|---|--:|--:|--:|--:|--:|
| Top rate | 62,900 | 69,700 | 72,100 | 74,300 | 76,200 |
| Backup of 4.5 GB, s | An eighth in 28 | 17.3 | 6.5 | 7.8 | 9.3 |
| Its p99, ms | | 6.7 | 6.2 | 7.7 | 6.9 |
| The archive's worst lag, s | 4.9 | 0.5 | 0.3 | 0.3 | 0.3 |
| A node's memory before the backup, GiB | 3.0 | 2.7 | 2.3 | 1.6 | 1.5 |
| The machine's µs for a payment | 355 | 356 | 347 | 332 | 302 |

Only the first run held writes back, so the new rule of flow control gained nothing here; a model tests it. The heaps were set through the environment, and mapped
buffers from 32 MiB on, where the code says 4. The whole rig was not run again beside 0.4.0.

So runs cost 2.5 to 5.4% of the top rate, and 30 to 45 µs a payment. Their first two lengths add 8.8% to the log in the repository; no longer one came about.
Log without large values still pays far more.

## Wrong guesses, and what was not built

- That a tmpfs without a window left the backup unpaced. With the window back, half of the backup took 30 s.
- That the disk had plenty to spare. A short trial with `dd` had met only its quick spell.
- Letting new runs give way too. They are a twentieth of the log, and one that is missed costs all of its log again.
- Leaving out a run that is nearly as large as its log. A restore on demand would then read all of that log before it serves.
