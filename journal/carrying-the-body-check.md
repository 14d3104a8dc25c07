# Carrying the body check

## Problem

Since [a fix in 0.6.0](bugs/stale-block-passed-for-torn-after-a-restart.md), each edit carries a sum of hashes of its page's words.
0.6.0 hashed a whole page word by word at its first change, and again when it was shelved. A profile gave that 15 of the primary's 205 µs for a payment.

## Options

| Option | Verdict |
|---|---|
| No check | The fix forbids it, since a stale block would pass for a torn write again |
| Vectors alone | Not timed alone. They need AVX-512, and both passes remain. They are kept for what must still be hashed whole |
| **Take the check from the last edit applied, and shelve with the kept value** | Chosen, in f61a9759. No format changes |

Only a page that was whole takes the check over. A torn one is still hashed, since that is what the check is for.
A stale check would show only after a torn write, so the build with ASan hashes the page at every use and compares.

## Measured

**The check fell from 6.7% of the primary's samples to 1.5%, which is about 8 µs. The release as a whole is no faster than 0.6.0 within the spread of these runs.**
Its median rate is 5% lower, and the primary's median time is the same. b20955b7 has the release's other changes too, among them a compare-and-swap in each commit. [A later entry](what-limits-the-top-rate.md) cleared that of blame.

| Run | Payments a second | The primary's µs for a payment | Each standby's | The check's share of the primary |
|---|--:|--:|---|--:|
| 0.6.0 | 68,303 | 167.6 | 44.7, 43.5, 36.3, 76.8 | 6.66% |
| 0.6.0 | 73,190 | 158.2 | 41.3, 41.7, 34.0, 75.7 | 7.23% |
| 0.6.0 | 73,079 | 159.0 | 41.2, 41.0, 33.5, 72.4 | 6.72% |
| b20955b7 | 69,186 | 159.6 | 43.0, 43.6, 35.2, 78.4 | 1.53% |
| b20955b7 | 64,485 | 163.4 | 44.2, 43.8, 36.1, 81.6 | 1.52% |
| b20955b7 | 71,406 | 153.8 | 41.5, 41.1, 32.7, 73.2 | 1.49% |

The processor had no AVX-512, so the vectors did not run. All answers were right, and all nodes' pages were equal.

## Method

The two commits ran in turn on a virtual machine with 32 cores of an AMD EPYC that ran nothing else. Both were built without batches.
Five nodes and the repository were in `/dev/shm`, with `cache_size=256MiB`. The load was `tideline-load pay -a 500000 -c 128 -b 8`.
Rate and processor time cover 14 s, after 7 s of warming up. `perf record` then sampled the primary for 4 s, and the share is that of the functions in `pages/body_check.cpp`.
