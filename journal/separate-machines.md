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
