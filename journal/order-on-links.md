# Order on the links, and the tail

Figures are from five virtual machines with 8 cores, TLS, MinIO on a sixth, 10 GB in 2 GiB of cache, and eight payments in a round trip.
Their hosts stole up to 39% of the processors' time on one set, and had spells of lost packets on both, so single runs are rough.

## The problem

A backup in 0.3.0 opened 24 connections to the repository, and took its link from the archive. At 25,000 payments a second the archive
fell 43 s behind. The backup gained nothing, since it must wait for the archive: it took 154 s.

## Options

| Option | Verdict |
|---|---|
| A fixed rate for backups | `--max-rate` exists. No figure is right for both the night and the peak |
| Priorities in the kernel, or a yielding congestion control | Reasoned only. Both need rights or modules, and neither knows that the archive, on another machine, is behind |
| Each uploader follows the slack of what comes before it (chosen) | Needs no knowledge of any link's speed |

*Strain* is the largest of: how long probes queue on all of this node's links, over 4 ms; the archive's backlog, over 192 MiB; its delay past
`archive_interval`, over 1 s. The primary's report carries the last two. The logarithm of the rate follows 1.5 times the slack, plus 0.7 times
its sum over seconds. Those gains damp a queue of half a second by 0.7; `tests/repo/leftover_test.cpp` has the model, in which a backup gets over 90% of what is left. The
archive is paced the same way at twice the queueing, and never below five quarters of the log's rate. A rejoin is not named anywhere: it shows as queueing.

A full backup at 20,000 payments a second, on the second set. The new runs also have cheaper pages and new routes; pacing was not measured alone.

| | Quiet: p99 in each 5 s, ms | In the backup | Archive behind | Backup | After a crash 99% of 256 pay again |
|---|---|---|--:|--:|--:|
| 0.3.0, which did not hold the rate | 1,278, 1,181, 484 | 1,790 to 3,952 | 21.6 s | 36.9 s | 1.6 s, twice |
| Run 1 | 29, 26, 85 | 44, 34, 42, 211 | 1.8 s | 20.8 s | 1.5 s |
| Run 2 | 34, 37, 38 | 40, 40, 43, 43, 184, 203 | 1.3 s | 36.5 s | 1.3 s |
| Run 3, [with three standbys far behind](flow-control.md#results) | 142, 154, 224 | 38 to 397 | 6.7 s | 88.3 s | 11.3 s |

What the links left was not measured. The last two spans of run 2 are unexplained; no writer was held back then.

Wrong guesses: the archive's pace began at 16 MB/s, which held it back after each change of hands; and it rose to 10 GB/s while unused, so it could not
have come down in time. With the backup aiming at the very backlog at which [writers wait](flow-control.md), one hiccup gave run 1 its 211 ms.

## The archiver's cost

Of 15.7 µs a payment on a busy machine, OpenSSL's AES-GCM took 5.6, the kernel about 3, zstd 1.8, two copies 1.7, three walks over the records
1.3 and checksums 0.6. Log with receipts does not compress, so trying 32 KiB of a block first cut zstd to 0.5. The total, 16.8 in that run, is within the machine's
noise. The floor of 3.4 needs a faster cipher than libcurl's OpenSSL has. One pass over each block while it is in the processor's cache
might save 2 more; not built, as this is 0.6 cores of a standby that uses two.

## The tail

Each quarter second of clients' p99 was laid over each machine's TCP timeouts, stolen time, disk latency and traffic.

| Quarter seconds with p99 over 150 ms had | Remedy |
|---|---|
| TCP timeouts on the primary or the sync set, idle disks, and medians of 220 to 270 ms: a lost packet at the end of a burst waits 200 ms | [Late log is fetched over another conduit](routes.md). Control connections now resend after 10 ms |
| A primary at its disk's limit, which works off any stall for seconds | Cheaper pages |
| Stolen time on a node that commits wait for | None here |

With 1% of the standbys' packets dropped, and late log already fetched again, the short timeout on all of a stream's connections took p99.9 from 62 to 48 ms
with four standbys, and from 40 to 23 with one; one run each. It was kept for control connections alone, since a needless timeout cuts a busy conduit's window.
Probes keep the long one, or a lossy primary would no longer be found.

We suspected BBR, which cuts a connection to four packets for 200 ms every 10 s. At 18,000 a second no quarter second passed 50 ms in 25 s, with BBR, with CUBIC, or with the
short timeout. The one bad run of four had both changes, and timeouts on all five machines at once. So congestion control is left alone.

## A crash at peak

Once a standby saw its connection close, the election took 100 to 240 ms. But that came 130 to 290 ms after the kill, and 35 ms after it in a smaller shard: probably
the kernel frees a dying process's memory before it closes its sockets. A second process that shares the memory would put that off. Not built: a node is one process, on purpose. The rest
is 256 TLS logins on one client machine, and the new primary's cold cache.
