# Separate machines

The method is in [the measurements of 0.2.1](scale-0.2.1.md). On the first machines, `receipts` stopped at 12,000 a second, far
from the 40,000 of the peak.

## What the limit was

Plain TCP from one machine, in MB/s:

| To | Connections to each | Rate |
|---|---|---|
| One machine | 1, 2, 4, 8 | 198, 380, 387, 431 |
| Four | 1, 4 | 737, 796 |
| Five | 8 | 905 |

All of it passes one tunnel thread, which the primary's profile showed at a whole core in each of these:

| Load | Transactions a second | Sent, MB/s |
|---|---|---|
| `ledger`, five nodes | 42,000 | 115 |
| `receipts`, five nodes | 12,000 | 480 |

Three nodes made 19,000 `receipts` a second, at 465 MB/s. These fit a cost of about 20 microseconds for a client's
request and reply, and 1.2 ms a megabyte. At 40,000 a second the clients alone would take four fifths of the thread,
so no way of shipping the log reaches peak there. The round trip on busy connections rose from 1.2 to 7 ms. Lost
packets are the likely cause of the stalls of about 230 ms in the percentiles: the primary's machine counted
55,000 fast retransmissions over all runs.

## Connections for one standby

One standby, rows of 64 KB, in MB/s of log:

| Round trip | 1 lane | 2 | 4 | 8 |
|---|---|---|---|---|
| 1 to 2 ms, 128 clients | 200 | 210 | 270 | Not run |
| 4 ms, 256 clients | 240 | Not run | 220 | 320; 390 in another run |

Single runs, and noisy: probably several lanes can share one path through the tunnel. Only eight passed 300 MB/s, so a
shard with TLS uses eight. Loopback keeps four.

## Tried, or not built

- **Several TLS records in a packet.** Each 16 KiB record had been sent at once. The guess was that this was the
  limit; with `MSG_MORE` the rate stayed at 11,000 to 12,000, and the senders' share of the processors fell from 9.2%
  to 7.5%, on different machines. It stays, as it costs nothing.
- **Standbys that feed other standbys** would cut the primary's five streams to three. Three nodes show what that
  gives here: 13,000 against 11,000 on one machine. It would not reach peak, and it adds a failure case to every
  change of the sync set. Not built; it is what a primary with a 10 Gbit/s link would need at peak.

## On faster machines

The same tunnel on newer hosts gave 19,400 `receipts` a second. We did not run the old
program there, so the gain is not known to be the program's.

With three nodes one standby stayed at 145 MB/s while its cores and disk idled, which looked like a fault in the lanes.
All eight carried equal shares. Plain TCP to that machine gave 130 MB/s on one connection and 191 on eight, and 507 and
899 to the other standby.

Three nodes with the clients on the primary's machine stand for standbys that feed other standbys, without the clients'
packets: 29,500 a second. `pgbench` then took nearly two of the 8 cores and the tunnel more than one, so that too would
not reach peak here.

## Slower machines again

Later machines made 30,000 `ledger` a second, and a rejoin held commits up for a second, so we suspected the changes to the
log in 0.2.1. Both versions then ran on the same machines, and did alike:

| | 0.2.0 | 0.2.1, two runs |
|---|---|---|
| `ledger`, five nodes: top rate | 30,600 | 30,500 and 31,800 |
| Its rejoin, and p99 meanwhile | 0.9 s, 1,160 ms | 1.2 s, 1,001 ms; 1.5 s, 32 ms |
| 2 GB with 200 MiB of cache: rejoin, and p99 meanwhile | 4.4 s, 1,258 ms | 4.0 s, 929 ms; 4.5 s, 44 ms |

An hour earlier, on yet other machines, 0.2.0 had made 42,100 `ledger` and 11,600 `receipts` a second. Its rejoin under
`receipts` took 7.0 s there.

One run at 20 GB failed before it began. The fill outran a standby's link, 8 GiB of log was kept for it, and the disk of 24 GB
refused the writes, as it should. The next fill paused between batches.

## 0.7.0, with a power loss

Does the drill hold 40,000 payments a second on five separate machines with their own disks, with rows sixteen times the cache,
and with a power loss of the primary in it? One machine cannot say, since its five nodes share the processors and one disk.
Nor have two changes run over real links: a standby uses one conduit until that is busy, and [standbys fill a gap](filling-a-gap.md).
Five nodes and one client are the least that can answer.

**It does not.** With a sixteenth cached the shard carries about 27,000 a second, and 0.6.0 about 16,000. It holds 40,000 through
the power loss with about a third cached. No run lost a payment.

### Method

Five virtual machines with 8 cores of an AMD EPYC and 32 GiB each ran a node, in three zones, and three of them ran etcd. A sixth ran
`tideline-load` and MinIO. TLS and the archive were on. 0.7.0 was a plain build of 1d03b76b. Each figure is from one run.

| Part | What it gave |
|---|---|
| Links | A tunnel that uses the machines' cores, with a round trip of about 2 ms. From the first primary, plain TCP carried 251 MB/s on one connection, 486 on eight, and 750 to four machines |
| Disks | 8 GiB of ext4 on a loop device, which is what bounded the data. They wrote 1.3 to 2.1 GB/s in order, and synced in 0.3 to 0.4 ms. `fio` was not run |

Each run had a new shard. Runs 1 to 4 had 3.2 million accounts from `fill_aged_rows`, which make 2.3 GB, and **no receipts**. The load was 256 clients with
`-b8 --scram-iterations=1`, connected directly. It ran flat out for 15 or 25 s, and then at a fixed rate for 65 to 130 s, with a full backup, the power loss,
a start 10 s later, and `tideline compare`. There was no doomed batch job and no restore, and run 5 had no backup.

`machines.py` cannot cut power, so a script drove its `Generator` and `Heartbeat`, and each machine noted its counters every second.
The power loss ends the node and its etcd, and drops their unsynced writes. That takes about 0.6 s, which the pauses include, and the machine then refuses connections.
In run 5 it was also cut off for 9 s, as a dead machine is.

### Runs

Runs 3 to 5 came after the miss, and answer other questions. They do not replace run 1.

| | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| Release | 0.7.0 | 0.6.0 | 0.7.0 | 0.7.0 | 0.7.0, receipts |
| Cache, MiB | 160 | 160 | 136 | 1,024 | 200 |
| Data at the fixed rate, in caches | 15 to 19 | 14 to 16 | 17 to 20 | 2.3 to 3.1 | 12 to 15 |
| Flat out, from a cold cache | 33,400 | 13,900† | 30,600 | 60,500 | 27,800 |
| Offered | 40,000 | 40,000 | 20,000 | 40,000 | 15,000 |
| Carried, before the backup or fault | **27,300** | **15,700**† | 20,000 | **40,000** | 15,000 |
| Carried, over the whole run | 23,100† | 13,700† | 20,000 | 40,000 | 15,000 |
| p99 at first, ms | 10,600 | 20,900† | 18 | 21 | 40 |
| p99 around the backup, ms | Queued | Queued | 22 | 22 | |
| p99 in the rejoin, ms | Queued | Queued | 37 | 61 | Queued |
| p99 after it, ms | Queued | Queued | 16 | 41 | 47 |
| From the fault to a new primary, s | 1.0 | 0.9 | 0.8 | 0.7 | 1.2 |
| A client's pause, median and worst, s | 2.8, 3.4† | 11.3, 13.2† | 1.1, 1.3 | 1.2, 1.5 | **10.4, 10.8** |
| The old primary serves, by its own count, s | 1.3 | 0.8 | 1.2 | 0.8 | 2.1 |
| A client reads there under 1 s behind, s | 5.2† | 3.4† | 1.3 | 1.0 | 3.0 |
| It is whole, s | 7.2 | 0.8 | 6.1 | 7.1 | 2.1 |
| It copied, GB | 2.7 | 0 | 2.5 | 2.8 | 0 |

† **The client's machine was starved.** From 47 s into run 1, and for much of run 2, its host withheld up to 5 of its 8 cores. It was replaced before run 3.
The first 45 s of run 1 were undisturbed. In run 2, 199 of the 256 sessions were waiting for reads, so its first rate is probably the disk's all the same.

In every run each acknowledged key was there with its amount, all five nodes balanced and counted exactly the acknowledged payments,
and their pages were the same, both under load and at rest. Each run had one election, and no node logged an error.

At the fixed rate, before the backup, except that run 5 is flat out:

| | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| Cores of n1, the primary | 3.9 | 2.3 | 2.6 | 3.8 | 4.6 |
| Of its whole machine, with the tunnel | 5.5 | 3.7 | 4.4 | 5.4 | 6.6 |
| Cores of n2, n3, n4, n5 | 0.6, 1.8, 0.8, 0.9 | 0.6, 0.6, 0.5, 0.7 | 0.7, 0.6, 1.5, 0.6 | 0.8, 2.2, 1.0, 0.9 | 1.9, 1.7, 1.5, 2.5 |
| n1 received, sent, MB/s | 14, 60 | 8, 33 | 10, 44 | 20, 88 | 229, 378 |
| n2 to n5 received | 27, 51, 27, 27 | 15 each | 20, 20, 49, 20 | 40, 69, 40, 40 | 269, 270, 253, 273 |
| They sent | 0, 40, 27, 27 | 15, 15, 0, 12 | 20, 20, 33, 0 | 0, 53, 40, 40 | 250, 246, 187, 280 |
| n1's disk: reads, writes a second | 50,700, 4,400 | 59,600, 22,100 | 32,000, 5,400 | 5,400, 6,800 | 2,700, 4,600 |
| Its transfers and KB for a payment | 2.0, 28 | 5.2, 44 | 1.9, 28 | 0.31, 6 | 0.25, 12 |

The busiest standby is the one that archives.

### What they show

- **The primary's reads are the limit.** Both releases stopped at 50,000 to 60,000 reads a second, and reads were what sessions waited for most. The same links and cores
  carried 70,000 payments a second once the larger cache was warm. Peak would take about 80,000 transfers and 1.1 GB a second. The target of 1.6 transfers and 24 KB
  was missed too: flat out, runs 1 and 3 took 1.8 and 1.9, and 24 and 26. The cache here is a small one, so the rig's larger one may do better.
- **The links cannot carry receipts at peak.** Run 5 had 400,000 accounts, and receipts from the clients. Flat out, the primary reported full links at about 200 MB/s of log,
  and sessions waited most for standbys.
- **Conduits work between machines.** At 20,000 to 27,000 a second, the primary had 26 or 27 connections from peers against 40 in 0.6.0, and a relaying standby 9 against 16.
  With receipts the standbys had up to 28, and the routes changed in both directions. Standbys stayed within 0.3 s without receipts, and 1.1 s with them, while the client's machine was sound and no node was away.
  The connections were counted, and not told apart.
- **Standbys fill the gap.** In runs 1, 3 and 4 two of them sent 140 to 200 MB/s each, and the primary no more than usual.
- **A gap can cost more than it saves.** After 10 s away the node skipped 323 to 761 MiB of log, and copied nearly the whole database. 0.6.0, which had missed fewer payments,
  replayed them, and served and was whole in 0.8 s. So at this size 0.7.0 served no sooner, and was whole six seconds later. The rates differ, and replay alone was not timed in 0.7.0.
- **A silent primary cost the clients their own timeout.** In run 5 the new primary was ready after 1.2 s, but the clients waited out the generator's 10 s.
  They used the `conninfo` of `status`, which lacks the keepalive options of [the manual](../docs/clients.md). Those were not tried. The same timeout probably explains the pause in run 2.
