# Transfers on a tmpfs

**Problem.** The memory rig stopped at 50,000 payments a second with a third of its cores idle. `bench/top_rate.py` on a quiet 32-core EPYC showed why, at commit 09e2fd5.

| One run each; µs for a payment | Rate | The primary | Its workers | Its kernel's I/O threads | Four standbys | Their I/O threads |
|---|--:|--:|--:|--:|--:|--:|
| As it was | 49,200 | 270 | 182 | 27 | 299 | 40 |
| With 12 workers | 52,000 | 239 | 156 | 25 | 289 | 40 |
| No receipts, and all data cached | 218,900 | 78 | 66 | | 34 | 1 |

In a fourth run, two fifths of the workers' time went to waking other threads. A ring hands every transfer of a tmpfs to a thread of the kernel.

**Decision.** Up to 1 MiB is copied by the thread that asks. This gains nothing on a disk, where a ring needs no thread. It takes a cost out of the memory rig that real nodes never had.

| By itself; two runs each, in turn, at a fifth of the size | The primary's µs | The standbys' | Rate |
|---|--:|--:|--:|
| Through the ring | 193; 198 | 163; 163 | 25,300; 23,900 |
| Copied | 163; 169 | 140; 154 | **21,100; 17,900** |

That machine had three times as much work as cores. Our guess for the lower rate is that fewer threads get a smaller share of such a machine. The change was not timed alone on a quiet one.

**Not built:** gathering sessions on fewer workers. It would gain about 5% here, and a burst would have to spread them again at once.
