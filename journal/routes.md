# Routes of the log

**Problem.** Release 0.2.1 sent the log from the primary five times: to four standbys and to the archive. At 300 MB/s that is
1.5 GB/s, from a machine whose link carried 450 to 700. A rejoin drew its backlog over the same link as the commits.

[The mesh](mesh.md) came later, and replaced asking for each stripe.

## Pull, in stripes

A record's checksum covers its position and timeline, so it does not matter who brings it. The standby therefore asks for
byte ranges ahead of time, and any node answers as it writes them. One mechanism gives the live stream, relaying, catching up
from several nodes at once, and standing in for a failed feeder. A feed keeps no state, and no acknowledgement passes through
one, so the argument for safety did not change. Pushing along a tree would have needed a second protocol for catching up; it
was not built.

## The routes compared

90cd5c9 has all of them, behind environment variables. Five 8-core machines, TLS, MinIO, `payments` with 4 million accounts in
2 GiB of cache, 128 clients with 8 payments in a round trip. Links carried 450 to 520 MB/s, except that one standby had 130 to
170 from each of the others. One run each, of 12 s, unless a range is given; the same route varied by a tenth or more.

| | Star | Two direct copies | One direct copy, and the second when the first is late |
|---|--:|--:|--:|
| Top rate | 22,500 | 25,300 to 25,800 | 22,400 and 26,900 |
| The primary sends, MB/s | 676 | 450 | 135 to 235 |
| At the end of a run, the worst standby lacks | 26 MB | 50 to 245 MB | 1,000 to 1,300 MB |
| At 18,000 a second: p99.9 | | 46 to 103 ms, and once 422 | 484 ms |
| The archiver hangs for 4 s: p99.9 | | 47 ms, twice | 94 ms |
| One of the sync set hangs for 4 s: p99.9 | | 39 ms; 180 and 430 when the other was behind the slow link | No commit for most of it |

An earlier build, in which overload moved the archive duty to the sync set, made 22,500 with two copies, and 15,500 and 16,100 with one.

**Two direct copies won.** With one, nothing holds the primary to the pace of the chain, so the second member of the sync set is
seconds behind when it is needed. Lateness also looks the same as congestion: with 10 ms of patience the second copy was on nearly all
the time, which made the congestion worse. And it gained a twentieth at best: with two copies the primary had 1.4 of 8 cores
idle, at about 185 µs a payment, so its link was no longer the only limit.

Where the link is the only limit, the gain is the ratio of copies. In network namespaces on one machine, with each node's
traffic capped at 175 MB/s, the top rates were 4,160 for 0.2.1, 5,180 for a star with a standby archiving, and 10,100 for two copies.

## Tried, and dropped

| Trial | Result |
|---|---|
| LZ4 on the wire, without receipts | 58 MB/s for 91, but the lanes took 0.38 of a core for 0.26, and the rate was 37,000 for 40,100. That link is never the limit |
| Stripes of 256 KiB over 16 lanes | 16,500 a second, for 22,500 with 1 MiB over 8. 2 MiB over 4 did as well as 1 MiB |
| Retransmitting after 20 ms, not 200 | We guessed that the tails of 240 ms were timeouts. p99.9 was 46 ms for 47, and the top rate the same |
| Cubic in place of BBR | No difference |
| AES-128 before AES-256 | A tenth faster alone, and within the noise of a lane. Not worth overriding a system's policy |
| Kernel TLS | Not tried: these kernels lack it |

Sending six TLS records in one call stayed. It took a sender from about 1,040 to 870 µs a megabyte, where plain TCP takes
400 (`bench/micro/replication_tls.cpp`). Two copies of a payment's log then cost about 14 µs there, and 19 between machines.

## What went wrong

- **A slow link was taken for a failed feeder.** The rule was that the next byte had not come for 250 ms. Behind a full link, a standby
  dropped its only sound feeder again and again. Now the feeder must be silent on every lane; a single silent lane is reopened.
- **Two lagging standbys drew on each other.** A helper must now have the log that is asked of it.
- **Catching up delayed commits.** Eight stripes in flight fill a link's queue, and commits wait behind them. When a hung standby came
  back, the median wait rose from 13 to 200 ms. With two stripes at a time from the primary and the sync set, it was 16 ms.
- **The archive duty moved four times in 40 s** under overload, and settled on the sync set. A holder now keeps it until the
  archive's own delay grows.
- **A spare lane that could not open ended the stream.** It happened on a new primary amid 2,000 logins.

## Rejoin

At 18,000 a second, 150 MB/s of log, the old primary was back 13.1 and 13.6 s after 10 s away. The target is 8 s at twice that
rate, and is missed. It drew 340 MB/s from two standbys and nothing from the primary; 8 s at peak needs 675 MB/s, more than
any of these machines could receive. It also began with 1.5 GB of its own log to replay, on one core at about 500 MB/s. With four
nodes alive, every standby that can help is in the sync set or archives, and clients' p99 was 0.6 and 1.5 s meanwhile. In the second
run the new primary had not kept the rate even before the return.

At 12,000 a second, a diverged primary was back in 5.0 s. Clients' p99 was 257 ms meanwhile, against 12 ms before. That run
checked every acknowledged key, and the books on all five nodes.

## The outage that clients feel

The same machines, 20,000 a second without receipts, the primary killed. Seconds from a client's last unanswered request to its next commit:

| Clients | First | Median | 99% |
|---|--:|--:|--:|
| 256 | 0.34 | 1.30 | 1.45 |
| 256, with one SCRAM iteration; three rounds | 0.20 to 0.22 | 0.37 to 0.41 | 0.49, 0.74, 0.58 |
| 2,000, with one SCRAM iteration | 1.05 | 1.52 | 2.00 |

The election takes under 0.2 s. The rest is logins, and most of that is the one machine that plays all clients. libpq 15 spends 9 ms on
a password, and 20 when threads contend in OpenSSL. Without that, a login costs it 5 ms and the server about 4. On the server 56% is the key
exchange, because these machines' OpenSSL policy puts P-384 first; X25519 is 22 times as fast. We left that to the policy, and
removed only a needless check of the node's own certificate, 5%. Preparing the statements is another 5%.
