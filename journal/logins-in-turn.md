# Logins in turn

## Problem

A TLS handshake takes as long as dozens of payments, and after a failover thousands come at once. 0.6.0 ran them side by side, so all ended late, and clients that were already paying stopped for seconds.
Also, a session that waited for a lock did not notice that its client had gone, so clients that gave up and came back filled the node.

## Options

| Option | Verdict |
|---|---|
| Leave handshakes on the threads of low priority, as in 0.6.0 | Reasoned only, apart from the runs of 0.6.0 below. They would still all end late together |
| A fixed number of slots, each held for a whole handshake | Reasoned only. Slow clients would hold the slots, and everyone else up |
| **A queue for the start of each handshake** | Chosen, in 866703cc. A turn is taken once the client's first bytes are there, and is never held across a wait for the client |

The wait does not count against `login_timeout`. A client that has hung up meanwhile gets no handshake.

**The first queue failed under load.** A turn lasted until its holder got a worker, which takes tens of milliseconds on a busy node. That node took about 45 logins a second, and 88 of 300 clients timed out.
Since a6a5f9c1 a turn lasts 2 ms at most, and the same 300 are in after about a second.

## Deserted sessions

The server looks every 500 ms for busy sessions whose clients have hung up, and ends one at the second look.
So a short statement that a client sent just before it closed still runs, as in PostgreSQL. The runs below do not time this.

## Measured

**Clients that are paying no longer stop, but they slow down a great deal. The crowd is back no sooner.**

Five nodes had one core each, on [the same machine](carrying-the-body-check.md#method) and in turn. 1,000 clients with TLS and SCRAM, each paying about once a second, lost their primary to a crash.
Eight busy clients were let in first and paid flat out. Then the crowd came at once. A pause of a second for the busy clients counts as a fault.

| Run | All 1,000 had paid again | The busy clients' longest pause | Their payments in each second |
|---|--:|--:|---|
| 0.6.0 | 4.6 s | 2.6 s | 5,142; 0; 0; 6,666 |
| 0.6.0 | 4.7 s | 3.1 s | 588; 0; 0; 6,224 |
| 0.6.0 | 4.8 s | 2.6 s | 5,749; 0; 0; 5,631 |
| b20955b7 | 4.7 s | Under 0.1 s | 1,676; 424; 328; 224 |
| b20955b7 | 5.0 s | Under 0.1 s | 888; 176; 148; 112; 160 |
| b20955b7 | 4.9 s | Under 0.1 s | 1,572; 268; 228; 180 |

In 0.6.0 none of the crowd paid in the first four seconds. Now 77 to 169 do in the first. No login was cut off, and no acknowledged payment was missing.
A crowd of 4,500, which is meant to outlast `login_timeout`, was not run for lack of time.

## A line for each worker

10,000 clients, each paying about once a second, lost their primary to a crash. Five nodes shared eight quiet cores, and the clients had 24 others. There was one run of each.

| Line | All had paid again after |
|---|--:|
| One for the node | 19.3 s |
| **One for each worker** | 6.9 s |

In one line, everybody waits while the next holder's worker computes or serves payments, so the node took about 500 logins a second. What the change costs clients that are already paying was not timed.
