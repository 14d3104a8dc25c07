# A gateway whose sessions outlast the primary

## The problem

The shard elects in about 60 ms, but applications did not get that. Each change of primary broke every connection, a crash left most payers in doubt, and a frozen primary
hung default drivers for over 30 s. A proxy that only reconnects cannot help, since it does not know whether a `COMMIT` was saved, and an unchanged driver needs that request's own answer.

## The choice

| Option | Why not |
|---|---|
| Nodes forward to the primary | A node that fails takes its clients' connections along |
| A proxy that replays what was open | It must not replay a commit, so doubt stays |
| Store only the outcome with the commit | The proxy would have to make up the answer, and so know SQL |
| Receipts as rows of a table | Versions, clean-up, rights and change streams would all have to pass over them |
| **A commit stores the replies that the gateway has not acknowledged, in a page of its session** | Chosen. A record holds only the bytes that differ from the last receipt |

Smaller choices:

- The link opens with a code of its own, and not with a `_pq_` parameter. The node must know before the handshake that it is to ask for a certificate.
- A gateway's certificate is only for servers, because etcd lets in any client certificate of the shard's authority.
- A session that moves sends nothing more, not even what is buffered. So a drain takes the same path as a crash, and there is one path to test.
- Prepared statements are prepared again at their first use. All at once they would take locks, and one whose table is gone would fail the move.
- For 0.6.0, TLS goes through untouched. Ending it at the gateway fails: libpq then says that it saw no offer of channel binding, and the node refuses that.

## Each part is needed

Each part was left out in turn, and the scenarios of `tests/simulation/gateway_test.cpp` were played with four seeds each.

| Left out | What happened |
|---|---|
| The receipt | Payments were made twice in 8 runs, and refused but made in 4 |
| The earlier frames in a receipt | 3 runs left a payer in doubt |
| The wait for an acknowledgement, when they do not fit | 3 runs left a payer in doubt |
| Ending the earlier session | Payments were made twice in 4 runs |
| The loss and the rollback in a ticket's key | The payment that a rollback had undone was made again, in all 4 |
| The wait until a resumption is saved | Nothing at first. `AReceiptIsNotShownBeforeItIsSaved` was written for it, and then lost a write in all 4 |

## What it costs

`bench/gateway.py`, with three nodes in memory, TLS on every link, and 64 clients that send eight payments in a round trip. The machine's 32 cores had a load of 50 to 70 from other work, so rates say little.

| Three runs each, in turn | Direct | Through the gateway |
|---|---|---|
| The gateway's processor time for a payment | | 15.6, 15.1, 15.5 µs |
| The primary's | 48.6, 46.4, 44.8 µs | 51.7, 47.7, 50.0 µs |
| Log for a payment | 1,002, 945, 971 bytes | 953, 976, 959 bytes |
| Payments a second | 48,000, 54,000, 69,000 | 44,000, 64,000, 67,000 |
| A round trip, median | Up to 33 µs | 50 to 63 µs |

A second set, under like load, was worse: 19.5, 16.5 and 17.3 µs for the gateway, 56 to 58 µs against 51 to 58 for the primary, and 75 µs against 25 to 31 for a round trip.
Over half of the gateway's time is in the kernel, a quarter in OpenSSL, and a tenth in its own code. 
A third set ran when the other work had fallen to about half of the cores:

| | Direct | Through the gateway |
|---|---|---|
| The gateway's processor time for a payment | | 13.6, 13.8, 13.9 µs |
| The primary's | 51.0, 49.2, 48.6 µs | 50.8, 49.8, 52.0 µs |
| Log for a payment | 973, 959, 953 bytes | 1,017, 1,018, 996 bytes |
| Payments a second | 195,000, 246,000, 243,000 | 171,000, 158,000, 177,000 |
| A round trip, median | 42, 39, 40 µs | 192, 188, 174 µs |

So the goal of 15 µs is met there, and that of 0.1 ms for a round trip is missed. The likely cause is that idle processors must be woken, while a direct session polls.
With only 64 clients the rate follows the round trip, so it does not show whether the primary's top rate falls by more than 5%. Its processor time rose by 2% on average.

## The pause

With pools of eight and default settings, on that machine, once each: psycopg, JDBC with HikariCP, pgx and node-postgres lost no connection and had no commit in doubt. The slowest payer waited
0.23 to 0.29 s in a switchover, 0.15 to 0.19 s in a crash, and 1.08 to 1.18 s in a freeze. One payment got `40001`.

With 2,000 TLS sessions and 10,000 payments a second, no connection was lost and there was no error, but the pause was 3 to 4.5 s. These steps each moved the bottleneck:

| Step | All 2,000 had resumed after |
|---|---|
| A pass, which is a pre-shared key, in place of two certificates and a turn in the queue of handshakes | Over 5.5 s. The guess that handshakes were the limit was wrong, or early |
| Sessions learn of the new primary without a mutex | They all left their wait in 0.1 s, and not 1.2 s. The end was no sooner |
| A handshake starts without the lock of its TLS context | 3.1 s, from 7 s or more |

Two of these had one cause. Those who sleep on a `Mutex` are woken one at a time, and on a busy machine each needs milliseconds to get a processor. So 2,000 sleepers take seconds, however short the hold.

After all three, at 20,000 payments a second, the pauses were 4.0 s for a switchover, 1.1 s for a crash and 4.5 s for a freeze. Only in the crash had the new primary served 2,000 sessions before,
so a guess is that the others paid for growing their heaps.

With half of the cores free, at 40,000 a second, they were 1.44 s, 0.86 s and 2.18 s, once each. The goals are 0.3 s, 0.5 s and 1.5 s.

### A timeline, and what each change gained

These ran on a quiet machine of 32 cores, with three nodes in memory, 2,000 TLS sessions and 40,000 payments a second. Every book was right, with no error and no lost connection.

| Part of the pause | Before | After |
|---|---|---|
| A switchover's drain | About 0.25 s; 0.73 s on a busy machine | 8 to 10 ms |
| From the claim until the gateway knows | | 37 to 49 ms; 92 ms in a freeze |
| A resumption's key exchange, on both sides together | 3.3 ms, since this machine's OpenSSL prefers P-384 | 0.15 ms with X25519, by `openssl speed` |
| 2,000 resumptions | Over a second | 0.3 s at best, and 0.7 s on a node that has served none yet |

| The slowest payer, in ms | Switchover | To a node that has just started | Crash | Freeze |
|---|---|---|---|---|
| Before | 1,498 | | 950 | 2,362 |
| All changes, five rounds | 579, 191, 166, 447, 211 | 568, 614, 614, 877, 795 | 257, 307, 262, 313, 301 | 1,755, 1,899, 1,862, 1,899, 1,899 |
| The same, with probes | 579 | 484 | 278 | 1,755 |
| Without the quick group | 1,158 | | 1,135 | 2,139 |
| With one thread that accepts | 439 | | 535 | 1,720 |
| With the gateway's tasks gathered on few workers | 665 | | 665 | 1,862 |
| With a `Mutex` that spins longer and wakes two | 397, 142 | 535, 579 | 545, 430 | 1,862, 1,976 |

In the rows with an empty cell the crash came first, and so met a node that had served no sessions. So the goal for a crash is met only by a warm successor, and the others are missed.

- The guess that one accepting thread is the limit held only on an overloaded machine, where it took 1,200 links a second. On the quiet one, four gain nothing that shows.
- What is left is 100 to 370 ms before a link's handshake ends, of which the node's task sees 5 to 50. The guess is that stacks and heaps are mapped under one lock. Stacks made ahead of time are the next thing to try.
- Spare links were only reasoned: each standby would need 2,000 handshakes, again after each restart. So were many sessions on one link, which adds a wake-up on each side to every round trip.
- The changed `Mutex` was not kept.

With 256 clients flat out, in three runs each:

| | The gateway's µs for a payment | Payments a second | A round trip, in µs |
|---|---|---|---|
| Direct | | 225,000 to 240,000 | 64 to 80 |
| Through the gateway | 18.0 to 19.0 | 181,000 to 188,000 | 231 to 245 |
| Polling after an answer that took under 150 µs; reverted | 17.2 to 18.4 | 184,000 to 198,000 | 224 to 228 |
| That, and `begin_request()` before each read, which gathers tasks on few workers | 14.6 to 15.4 | 189,000 to 200,000 | 233 to 239 |

The last was not kept, since its one set of pauses was longer. All three goals of cost are missed on this machine, where the gateway also takes its cores from the primary.

## Sessions without a page

Readers, and those who log in during an upgrade or on a full disk, get a signed ticket. Having each commit acknowledged first would leave no doubt about what to resend, but holds row locks for a further round trip.
So a session says once that it commits without receipts, and then moves only when nothing is unanswered.

## In the torture run

Six payers without keys went through 3,288 s and 342 changes of primary. Each of 751,207 successes was there once, and none of 9,479 refusals. All 90 doubts followed a rollback or an accepted loss.

## What went wrong

- The head of the list of receipt pages first lay at byte 1024 of the meta page, where clean-up keeps its untidy trees. A test of reuse after a restart found it.
- A session that cannot move voided its ticket when it was closed. If that link broke too, its commit was in doubt after all. Cutting a second time found it.
- At first any two breaks at one request gave `40001`, in case it crashes the primary. That hit a plain `BEGIN`, after which psycopg 3.1 cannot roll back. Now it takes two new timelines, or ten breaks.
