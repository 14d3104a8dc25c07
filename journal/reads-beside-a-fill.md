# Reads beside a fill

**Problem.** A copy took 32 s for 1,000 scattered rows, a statement could time out behind the filler on a slow link, and [two targets](absent-pages.md) were missed under load.

**Method.** `bench/recovery.py`: an encrypted MinIO behind 20 ms and 1 GB/s, with all files in memory. The node, MinIO, the relay and 32 clients flat out shared four cores of a crowded machine.
Times count from the command. The data is 2.1 GB unless it says otherwise.

| Change, by itself | Measure, in seconds | Before | After |
|---|---|---|---|
| A scan looks up to 256 keys ahead in its list, and fetches their leaves together | 1,000 rows from a copy, after its first answer | 30.0 | 1.7, 1.7, 1.8 |
| The filler has only a second's worth of the link under way (`link_share.h`) | Its cost on a fast link: whole, without load | 7.3, 7.3 | 6.7, 7.6 |
| A read uses the changes that the filler holds, and the filler fetches its first zones early | Trees local, under load | 7.1, 8.7, 8.9 | 8.0, 6.5, 7.7 |
| | 80% of the usual rate | 12.2, 14.3, 15.1 | 13.1, 12.4, 13.7 |
| | Whole, under load | 11.5, 13.9, 14.3 | 13.0, 11.6, 13.3 |

The last gain is within the noise, and takes up to 64 MiB more. **Both targets are still missed.** The rate comes at 1.6 to 1.9 times the trees, not 1.5.
A plain restore, which runs without load, took 6.1 and 7.2 s, so the node is whole at 1.9 times that, not 1.3. Without load it is about 1.1.

In a profile, MinIO and the relay took 31% of the cores, the filler 16%, payments 12%, and reading runs 10%. Each read of a run starts a thread that maps new buffers, which a pool would save.
Payments hardly ran until the zones had come, one after another. Neither was changed.

At 1 MB/s with 0.4 GB, once each, the shard was up after 11.1 s before and 3.8 s after, with all three changes. Two cold rows took 3.0 and 2.0 s, and then 2.3 and 0.7 s. The timeout itself was not reproduced.
Two ways to share the link were not built. Pausing the filler for a statement comes too late, with 128 MiB under way. Counting its batches misjudges them, as they hold from nothing to 8 MiB.

## 20 GB, once

The backup took 16.6 GB, with 0.7 GB of later log. A read-only copy answered after 2.2 s and 124 MB. 1,000 random rows took 2.6 s and 39 MB more: 0.8% of the data in all.
The repository and the node then outgrew 65 GB of memory under the payments that followed the restore on demand, and the run was stopped. A second run held payments to 3,000 a second.
On demand, the first answer came after 2.6 s and the first saved write after 2.9 s. The trees were local, and payments at 80% of that rate, after 22 s.
The node was whole after 54.5 s, and a plain restore took 31.1 s: **1.75 times, which misses the target.**

## What is left

Joins, and large values, still fetch their pages one after another.
