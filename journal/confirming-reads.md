# Confirming a read on the primary

**Problem.** A primary may answer a read only once a synchronous standby has said, after the request came, that it
still follows (I11). No clock or lease may stand in for that. Point reads on the primary ran at half of PostgreSQL's
speed, and on a standby at 1.4 times, so the confirmation was the whole gap. It began after the statement had run,
woke three threads (the standby's, the primary's reader of acknowledgements, the session), and often first waited for
someone else's probe.

## On one machine

Prepared point reads a second, by pgbench, with two standbys on loopback. An idle 8-core VM also ran the clients; runs
of one or two seconds, and a range where there were several. Each row adds to the one above.

| | 1 client | 4 | 8 | 64 |
|---|--:|--:|--:|--:|
| Before | 5,500-6,900 | 17,000-25,000 | 36,000-44,000 | 119,000-138,000 |
| The session sends the probe and reads the echo, on a connection of its own | 8,000 | 25,000 | 46,000 | 133,000 |
| Both ends poll before they sleep | 11,000-16,000 | 39,000-52,000 | 71,000-78,000 | 162,000-246,000 |
| The session also polls for the next request after a read | 19,000-24,000 | 60,000-70,000 | 98,000-118,000 | 191,000-246,000 |
| Polling by `ppoll`, not `recv` (chosen) | 19,000-23,000 | 78,000-93,000 | 154,000-169,000 | 186,000-222,000 |
| PostgreSQL 18 | 15,000-16,000 | 58,000 | 378,000-402,000 | 373,000-400,000 |

Taking the middle thread away gained little by itself. What costs is waking an idle processor, about 25 us on these
machines, so the sleeps had to go too. `Spinner` polls only while nearly all its waits end within 100 us of processor
time, so across a slower network one wait in 64 is all that it wastes.

With eight clients on eight cores, each PostgreSQL client shares a core with its server process, nothing ever sleeps,
and a read takes 20 us. One more exchange over TCP takes longer than that, so **no design that keeps I11 wins there.**
A standby, which asks nobody, serves 440,000 to 500,000.

On an idle machine with 32 cores, `bench/sql.py` at its small size gave these latencies for a point read on the primary, in
three runs taken in turn: 0.30 to 0.39 ms before, 0.09 to 0.15 ms now, and 0.15 to 0.16 ms for PostgreSQL.

## On a busy machine

One run of `make bench` beside other work had point reads on the primary at half of PostgreSQL's speed. To see why, eight
clients, a primary and a standby shared 12 cores with endless loops. These are microseconds for a prepared read, the median of
three runs of a second, taken in turn.

| | No loops | 4 loops | 12 loops |
|---|--:|--:|--:|
| On the primary | 53 | 48 | 165 |
| On the standby | 30 | 21 | 33 |
| PostgreSQL 18 | 85 | 23 | 29 |
| On the primary, polling without a yield | 56 | 107 | 325 |
| On the primary, not polling for the next request (a second set) | 60 | 58 | 163 |
| On the primary, never polling (the second set) | 232 | 225 | 386 |

With a few loops we are no slower; PostgreSQL is more than three times *faster*. The likely cause is the one above: with no idle
core to wake, each client shares a core with its server. With every core taken, the standby's thread must also wait for its turn.
No variant came near, so nothing was changed.

## Between machines

Two VMs about 1 ms apart, with TLS; reads a second in two or three runs of two seconds, taken in turn.

| | 1 client | 2 | 8 | 64 |
|---|--:|--:|--:|--:|
| Before: one probe in flight | 990-1,060 | 1,150-1,320 | 4,400-5,100 | 33,000-39,000 |
| With the echo line | 880-1,180 | 1,270-1,790 | 4,200-5,600 | 30,000-36,000 |
| And eight probes in flight on the control connection (chosen) | 1,000-1,250 | 2,100-2,400 | 8,300-9,900 | 49,000-60,000 |

Here the echo line shows no gain, and the queue was the cost. Every read now takes about one round trip.

## Tried and dropped

| What | Result |
|---|---|
| Two probes in flight on the echo line | 116,000 against 156,000, with 8 clients. Both ends then fight for the socket |
| Letting only as many sessions poll for an echo as there are cores | 130,000 against 250,000, with 64 clients. On a busy machine a yield is cheaper than a sleep and a wake |
| Not yielding between polls | No difference |
| Polling for the next request after writes too | Unpipelined payments: a tenth faster with 8 clients, a tenth slower with 64. The main job must not pay for reads |

These were settings of one build, and were not committed. Reasoned only:

- *Confirming by the acknowledgement of later log.* That waits for a disk, which a probe does not, and probes are already
  shared, so it would save neither time nor much work.
- *Taking TCP's own acknowledgement as the echo.* It needs no thread on the standby, but any proxy sends those too.
- *Not confirming reads inside a transaction until it ends.* A client acts on the rows that it has seen.

## A wrong guess

The payments' own statements were expected to have fat to cut. In a profile of pipelined, prepared payments, `sql` and
`pgwire` themselves were about a twentieth of the sessions' processor time, and seven calls of `gen_random_bytes` with
`||` about 2%; the kernel had two thirds. A payment makes one `recv`, one `send` and three `futex` calls, or five, five
and three without a pipeline. Only TLS had a call to spare: a `recv` that could only fail. The simple protocol adds
about 30 us a payment for parsing and planning; caching plans by a text's shape would save part of that, and was not built.
