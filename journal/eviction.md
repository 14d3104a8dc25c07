# Misses and eviction on the primary

**Problem.** Over two fifths of the sessions slept for a frame, while three evictors waited for their writes and for the control file.
Nothing showed that: such a session was in `ClientRead`. So the waits got names and totals first, and `bench/scale_model.py` prints them.

All figures are from one virtual machine of 8 cores. Its speed swung by a third within minutes, processor and disk together, so trust the
counts and the waits, not the rates. *The model* is that script's default. *With receipts* is `--standbys 0 --cache-mb 400 --redo-mb 512` and 128 clients that send eight payments at once.
One run each, unless there are several figures.

## What each change gave

| Change | Seen in | Without | With |
|---|---|--:|--:|
| Whoever needs a frame turns the clock; evictors only write | With receipts: µs a payment waits for a frame | 1,760 | 70 to 220 |
| | Its rate | 17,500 | 15,400 to 17,800 |
| Batches of misses wait for a place in the kernel's queue | With receipts: µs a payment waits for its worker | 4,660 | 70 to 190 |
| | For the local flush | 1,290 | 360 to 500 |
| | The same with no loop device, four alternations | 1,980 to 3,340 | 880 to 2,410 |
| | Their rates, in thousands | 18.6, 17.1, 9.9, 11.2 | 15.9, 17.2, 17.2, 8.5 |
| | The model, two alternations: p99 in ms | 278, 157 | 99, 110 |
| | Their rates | 2,900, 5,000 | 5,300, 5,100 |
| The last free frames are not for reading ahead | The model: reads a payment | 5.43 | 4.48 |
| The clock counts uses, but not a request's own | The model: reads a payment | 4.91 | 4.48 |
| | With receipts | 2.97 | 2.81 |
| The ceiling is raised ahead (2888610; removed by 919b7cc) | The model: µs a payment waits for a frame | 580 | 590 to 780 |
| Finding a frame starts to fetch its page too | ns to pin and latch one of 150,000 cached pages, four alternations | 650 to 740 | 470 to 490 |
| Notes go through a journal | A sparse 2 TB: KB that a checkpoint writes for each page. Without it, whole stretches of notes, not single blocks | 63.5 | 10.4 |
| | Seconds for 40,000 pages | 1.37 | 0.85 |
| | Seconds to open | 0.01 | 0.15 |

**The disk is the limit before and after,** so the first two only move the wait, to where it holds up nobody else. The noise could hide a loss of several percent of the top rate to the second. Raising the ceiling ahead gains
nothing that we could see: other evictors go on meanwhile, and sessions no longer depend on them for clean frames.

Together with the pending edits and that day's other work on the processor (c38b8f0), alternated with 0.3.0:

| The primary, for a payment | 0.3.0 | Now |
|---|--:|--:|
| The model, 30 s: reads | 4.45, 4.48, 4.47 | 4.44, 4.42, 4.44 |
| Writes | 4.59, 4.34, 4.36 | 3.59, 3.55, 3.47 |
| KB | 85, 78, 78 | 70, 68, 66 |
| Payments a second | 2,900, 5,600, 5,100 | 4,600, 4,200, 6,500 |
| p99 of the median second, ms | 307, 160, 160 | 94, 121, 70 |
| With receipts, 18 s: reads | 2.44 each time | 2.72 each time |
| Writes | 0.89, 0.88, 0.86 | 0.97, 0.92, 0.89 |
| Payments a second | 10,900, 15,300, 16,800 | 16,700, 13,700, 13,900 |
| p99 of the median second, ms | 184, 129, 116 | 80, 97, 99 |

We had aimed at 3 reads, 1 write and 2.5 times the rate in the model. **With receipts the transfers rose,** by a tenth, and two pairs of three had a lower rate. The evictor alone had 2.37 reads; they went to 2.8 when
pending edits took a quarter of the cache, where 0.3.0 kept its own outside it. Most writes there are receipts, which edits do not spare.

**The kernel's queue.** With workers 30% busy, sessions spent half their time waiting for one. The workers' stacks were in `blk_mq_get_tag`: a
submission to a full queue sleeps, even through io_uring. With one line for reads and writes together, sessions waited for frames instead, 4,200 µs a payment; so each has its own.

**Which page stays.** Misses a payment in a simulation of the load's leaves and inner nodes:

| Policy | The model | 10 GB in 2 GiB | In 1 GiB |
|---|--:|--:|--:|
| The clock | 4.72 | 1.62 | 2.66 |
| A request's own uses do not count | 4.41 | 1.54 | 2.57 |
| A use is worth 2 passes, up to 7 | 4.33 | 1.44 | 2.47 |
| Both | 4.28 | 1.42 | 2.30 |
| Both, and a memory of pages that left | 4.27 | 1.43 | 2.31 |
| **Both, with 3 up to 15** | 4.25 | 1.41 | 2.18 |
| Both, with 6 up to 31 | 4.20 | 1.41 | 2.10 |

The last forgets more slowly when the load moves, which we did not simulate.

**The notes of positions.** At 2 TB, each page that is written has its note in another block of `positions.1`. No small model shows that, so
`bench/micro/pages_at_scale.cpp` scatters real pages over sparse files. A journal with its length in another file would have turned one lost block into a
whole node's inexact notes, and lost its holes, so it has a twin. Two generations let the pass over the 2 GiB go on steadily, where one would stop a checkpoint for seconds.

## What went wrong

The new evictor first made the model **worse**: 5.2 to 5.9 reads for 4.45. Sessions' own pages, read ahead, left the cache before their use. We blamed in turn:

| Guess | Tried | Reads |
|---|---|--:|
| New pages cool too soon | Protect them for longer | 5.3 |
| The notes' memory takes too many frames | Give them back | 5.2 |
| Pages that were read ahead need protection until used | A counter in the frame; removed again | 5.6 with and without |
| A scan's reuse of its own frames takes hot pages | True: 7% of reads were inner nodes. Removed | From 5.9 to 5.4 |

A trace of every read, with its task, settled it in one run. A session that held the busiest account's lock and needed one frame stood in line with those
that wanted 36 each. Everyone queued for its lock, their pages aged out, and they then read those one by one, under locks. 0.3.0 escaped
by mostly skipping its reading ahead in so small a cache. Half of each payment's time had been missing from the totals of waits all along, and that was the hint.

A session could also sleep for ever, if the frame that it was woken for was retired or taken. Every change of the free frames now ends in one function that wakes whoever can go on.

## Left alone

- **Checksums and the copy of a page that is written.** In the model's profile the copy is 2% of the primary, and all checksums under 3%, of which reads have most.
  Without the copy, a page's latch would be held through its write.
- **Threads.** The evictor still has three, with a batch each in flight. Nobody waits for them unless the disk is behind.
- **Memory outside `cache_size`:** the evictors' copies, at most 3 MiB; the pages that a read passes over, at most 1 MiB a task; and notes past a quarter of the cache.
