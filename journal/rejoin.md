# Rejoin

## Problem

Rejoin time is the figure that matters most. PostgreSQL 18 took 19, 46 and 86 s in the drill, nearly
all of it crash recovery, scanning and serial replay. Figures below are single runs on a quiet 32-core
machine; such machines differed up to twofold, so compare only within a table.

## Do not write unsaved pages

The design let a primary write any page whose log is flushed locally. Writing only saved pages costs
a checkpoint about a millisecond a batch, and means that most rewinds copy nothing: the diverged
changes were only ever in memory. Never writing past saved would remove the copy altogether, but a
large transaction would then stop as soon as the standbys did, and the copy would run only after a
forced failover, where it would go untested. So cache pressure may still write past saved.

With a 1 GiB cache and 1.2 GB of diverged log, the rewind copied 1.06 GB in 1.5 s.

## Replay on demand against replay before serving

| `ledger` at 40,000 a second, away for 6 s | Rejoin | Commit p99 | Commit |
|---|--:|--:|---|
| Edits to absent pages are deferred (chosen) | 0.92 s | 27 ms | |
| Each batch reads its pages before it is published | 1.04 s | 40 ms | `2c7a903` |

We expected several times, and got 12%: the background reader started at once and took the disk from
the log. Holding it back until replay has caught up gave, on a slower machine:

| | Reader starts at once | Reader waits (chosen) |
|---|--:|--:|
| `ledger` at 40,000 a second, away for 5 s | 1.68 s | 1.57 s |
| `receipts` at 10,000 a second, away for 5 s | 5.8 s | 4.0 s |
| Commit p99 in that run | 349 ms | 93 ms |

Deferring matters most when the data outgrows the cache. The first version gave each deferred page a
frame, and with 20 million accounts in 1 GiB it rejoined in 20 s. Keeping the edits without a frame
brought that to 1.0 s.

## Catching up by pages against by log

At peak, ten seconds away is 3 GB of log, and the node's own redo distance comes on top. That log
changes only 2.2 GB of pages, which the primary has in memory.

| `receipts` at 40,000 a second, away for 10 s, memory file system | Rejoin | Commit p99 | Commit |
|---|--:|--:|---|
| Copy the changed pages (chosen when they are fewer bytes) | 1.6 s | 9.5 ms | |
| Replay 3.0 GiB of missed log and 3.7 GiB of its own | 4.5 s | 13.1 ms | `e593c7d` |

The cost of a copy stops growing once the whole working set has changed. The pages go to the files,
not the cache: that is slower, but an interrupted copy leaves a node that plain replay can finish.

The first version never ran. The node asked what the other members needed, and was counted among
them, because it streams under a longer name. Only a benchmark showed it; a cluster test now does.

## The redo distance

| `receipts` at 10,000 a second for 22 s | Disk writes, all nodes | Rejoin after 2 s away |
|---|--:|--:|
| 512 MiB | 1,225 MB/s | 1.5 s |
| 2 GiB (chosen) | 922 MB/s | 2.8 s |
| 4 GiB | 867 MB/s | 2.7 s |

The run wrote only 1.8 GB of log, so the last two differ little. Page writes compete with commits all
day, and a rejoin is weekly, so the default is the middle one.

## With data ten times the cache, at peak

Three nodes of 20 GB with 2 GiB of cache rejoined in 10.4, 3.4 and 3.2 s on a memory file system. The missed log changes
more bytes of pages than it has itself, so these went by log. We guessed that deferred edits had reached their cap, and
that replay was waiting for reads. That was wrong. At half the size, where it took 6.3 and 8.9 s, the profile had replay using half a
core, and one thread using a whole one for 5.5 s: it was making log segments. A memory file system clears all that it
allocates, and the host had to back that memory first. A disk allocates without writing, so nothing was changed.

In the two quick runs the primary stalled once, and kept 78 and 86% of its rate. With three nodes and one away, the sync set
is a single standby, whose every pause is felt; we did not find which node paused. Five nodes showed no such stall.
