# Writing and reading the log

All figures are from one 32-core virtual machine (ext4 without a journal, mounted with `discard`) that other
work was using too. Runs of one build differed by tens of percent, and far more once the disk was saturated.
`bench/micro/log_speed.cpp` and `bench/micro/replication_speed.cpp` repeat them.

## Many writers, one order

The peak is about a million records a second from 128 threads that hold page latches while they log.

Writers reserve with one atomic addition and leave a link that the flusher follows. Two other ways were
reasoned about and not built. A mutex puts every writer to sleep behind one that lost its processor.
Letting writers advance the written mark makes the writer, under its latches, wake the flusher and four
senders. With the links, a writer makes a system call only if the flusher is asleep.

| Threads, transaction | Records a second | MB/s | Commit p50, p99 |
|---|---|---|---|
| 1, one 100 B record | 4,400 | | 0.21, 0.42 ms |
| 128, 8 records of 100 B | 1.4 million | 151 | 0.64, 5.5 ms |
| 128, 8 records of 1,000 B | 1.2 million | 1,186 | 0.79, 2.4 ms |
| 128, not waiting for the flush | 12.8 million | 1,380 | |

Wrong guess: the 5 to 6 ms p99 at the lower byte rate looked like the disk, but it was there on a memory
file system too. First touching 128 MiB of huge pages took 381 ms, which is 6 ms a page, against 84 ms in
small pages, and a short run never finishes its first lap of the ring. Small pages cut the p99 to 2.0 ms,
but in the same noisy pair of runs direct writes fell from 803 to 543 MB/s and reads from 2,760 to 1,631. The
ring keeps huge pages and pays once.

## Preparing segments

fio, five jobs, direct writes with an fdatasync each, in writes a second:

| File | 4 KiB | 128 KiB |
|---|---|---|
| Appended to | 6,993 | 4,917 |
| Allocated, never written | 7,081 | 4,766 |
| Written before | 13,200 | 7,931 |

Allocating alone gains no speed, because the sync still has extents to record. Writing zeros first gains it,
but doubles the bytes. Five nodes in one process, 40,000 commits a second, one run each:

| Segments | 32 MB/s a node: mean flush | 300 MB/s a node: commits a second |
|---|---|---|
| Recycled | 0.29 ms | over 40,000, working off a backlog |
| New, allocated | 0.56 ms | 30,700 |
| New, zeroed | 0.42 ms | 20,700 |

So segments are recycled first. A new one is zeroed only while the log is slow (segments up to 8 MiB). Sizes
follow the rate, from 2 to 64 MiB, so an idle node keeps a few MiB and not two large files.

## Reading

Replay reads on one thread, and direct I/O has no read-ahead. In MB/s, by 1 MiB reads:

| | 100 B records | 1,000 B records |
|---|---|---|
| Read, then verify | 1,384 | 1,761 |
| Three threads fetch 8 MiB ahead | 2,365 | 4,037 |

An inline CRC loop did not beat ISA-L even on short records (21 against 15 ns at 40 B, 25 against 24 ns at
100 B), so there is none. Opening a log of 2 GiB took 8 to 34 ms, as the control file says how far it reached.
