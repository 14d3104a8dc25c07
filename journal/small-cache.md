# Data larger than the cache

The drill with a cache a fifth of the data made a quarter of its in-cache rate, and a rejoin took 20 s.

Figures are from `ledger` with 8 million accounts (1.7 GB), 400 MiB of cache a node and 128 clients. Five nodes
and `pgbench` shared one 8-core virtual machine, whose disk gave 60,000 to 80,000 random operations a second.
Six such machines ran side by side. They differ by up to a factor of two, so later rows compare on one machine.

## The cause

The processors were two thirds idle, with 220 requests in the disk's queue. A lone node made 24,000 a second,
and five made 6,000. Each standby read and wrote a page for every cold edit, just as the primary did. An edit
of 40 bytes took an 8 KiB frame while it waited, so replay could not wait for a better moment.

| Step | Top rate | At 8,000 a second, mean latency | Rejoin after 10 s |
|---|---|---|---|
| Before | 3,400 to 6,000 | Not held | 13 s, at 4,000 a second |
| Deferred edits take no frame | 15,400 to 19,400, before the first checkpoint | 19 ms to 1.3 s | 2.3 to 2.9 s |
| With checkpoints as an even sweep | 9,300 and 11,100 | 6 and 8 ms | 1.8 s |
| At most 8 writes and 16 reads in flight for each caller | 12,700 and 17,800 | 2.8 and 3.2 ms | 1.7 and 2.4 s |
| Eviction writes cold neighbours too | 15,300 to 26,600 | Not measured | Not measured |

Limits of 16 and 32 gave 9,400 and 12,700 a second and 6 to 8 ms, about the same as 128.

The top rate is that of the first 14 to 20 s after loading. Over 70 s, the first row made 6,000 and the
fourth 12,700 and 18,600.

## Neighbours

Standbys were still replaying the load 14 s after it had ended, at 50 MB/s. Replay deals pages to its threads by
hash, so pages that are neighbours on disk lie in scattered frames, and each was written alone. Off and on, on each
of six machines: 11,400 and 24,000; 9,300 and 17,700; 13,100 and 23,200; 10,700 and 26,600; 8,800 and 17,800;
12,100 and 15,300. The load itself became about 15% slower on the primary. The gain is in replaying bulk work;
random updates have few dirty neighbours.

## Reading ahead in a pipeline

The first guess was that the time went on reading one account's page while holding the lock of a busy one. It
was wrong for this workload. The fix was built anyway: a session reads the leaves that waiting statements name
before it takes its first lock. One node, off and on, on each machine:

| Busiest account | Each read | Off | On |
|---|---|---|---|
| As in `ledger` | As it is | 31,300; 22,200; 34,300 | 28,000; 23,000; 33,100 |
| As in `ledger` | 1 ms longer | 27,900; 24,100 | 24,600; 23,600 |
| The lowest id, so locked first | As it is | 31,000; 28,700; 32,000 | 31,000; 26,000; 33,000 |
| The lowest id | 1 ms longer | 15,000; 9,200; 15,600 | 28,700; 15,900; 33,800 |

It stays, since a fee account with a low id on a network disk is an ordinary case. It costs up to a tenth
where it does not help, and nothing while a session has no misses.

## Not taken

- **A longer `redo_time`.** At five minutes, standbys did a tenth of the page I/O, and the top rate was within
  the spread between machines. A rejoin took 9.2 s, as it replayed the end of the load again.
- **Deferring on the primary**, in place of writing a page out. Only reasoned: it saves a write now for a read and
  a write later, which pays only while most pages change between checkpoints. At 2 TB they do not.
