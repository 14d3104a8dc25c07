# What workers share

**Problem.** On 32 cores a payment costs the primary's workers 120 to 130 µs. On four cores of another machine, with a tenth of the data, it costs 56. We looked for memory that all workers write.

`bench/top_rate.py` first said 160 to 200. It read each thread's time from a file of its own, which took seconds beside the thread that parses the load's reports, so the times covered more payments than it counted.
Its earlier figures for threads are too high. A profile also needs `--no-check`, or it shows the load's audit.

## The profile

A quiet 32-core EPYC, flat out. No function of ours has more than 3%.

| Per cent of the workers' time | |
|---|--:|
| Reading two leaves, checking them and applying their edits | 15 |
| Storing the receipt, with 5 for its frame | 16 |
| Making it | 2 |
| Changing five rows | 9 |
| Binding | 7 |
| Sockets, wake-ups and interrupts | 10 |
| The catalog's count of owners, and the version beside it | 3 |

## Each change by itself

Switches were set at random for 40 ms and then reversed, in 251 pairs (`bench/xab.py` in [the patch](prototypes/gathered-workers.patch)). Whole runs of 3 s could not tell any of them from noise.

| Change | Workers' time, ±1% | |
|---|--:|---|
| A worker takes twelve free frames at a time | **−2.8** | Kept |
| A plan holds its catalog by a count of the session's own | **−1.8** | Kept |
| Only the flusher wakes the senders | **−1.5** | Not kept: shipping would wait for each flush of a slow disk |
| The ring's link is prefetched for writing, and nothing ahead | −0.5 | Not kept |
| A value is compared with its page 64 bytes at a time, and zeros get no checksum | −0.2 | Not kept |

Two more are kept, but had no switch and so no figure. Counters that every change writes now lie apart from those that every miss reads.
And a session that moves to a worker without its prepared statements leaves copies there, which [gathering](workers-and-cores.md) makes common.

## Wrong guesses

- **That scanning the receipt matters.** The comparison had 2.2% of the samples, yet a faster one gained nothing. It probably waits for the cold frame.
- **That the heap needs huge pages.** Collapsing all five nodes' heaps gave 131 µs twice, against 128.
- **That fewer flushes save much at 40,000 a second.** With at least 500 µs between them the machine spent 397 µs, against 401.
- **That a copy of a statement may keep the pointer of the one before.** Each move then added a link to a chain, which lasted as long as the session and was freed by recursion.
  With 1,000 statements a node grew by 3.2 MB a minute, against 0.7 once each copy kept only the original. At 32 bytes of stack a link, half a million moves would have ended in a crash.

Not tried: values that take no frame, descents without pins, and sending straight from the ring, which is 2 µs.
