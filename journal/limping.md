# Moving the role away from a node that limps

## The problem

0.2.1 replaced a primary that died or fell silent. One that was merely slow kept the role, and clients got a tenth of
their rate for as long as that lasted. But a change of primary is an outage too, and under overload it is the worst thing
to do. The difficulty is that a loaded primary is always slower than its standbys, which do a fraction of the work.

## What is measured

Each node cuts time into slices of a quarter of `failover_timeout`.

| Resource | Its delay in a slice | Slow from |
|---|---|---|
| Processor | How late a task woke, summed | A quarter of the slice |
| Log disk | The mean flush. All nodes flush the same log, so it compares well | 10 ms |
| Page disk | The mean wait of commits and cache misses on that device | 10 ms |
| Network | The longest hold-up of a probe beyond the usual round trip, on most of the node's links | 100 ms |

It must also be four times the peers' median. Work that is stuck counts while it is stuck. An idle node sends no probes.

## Who judges

| Option | Verdict |
|---|---|
| Standbys judge the primary by its commit latency | Reasoned only. That cannot tell a cause from overload, or from a slow standby |
| A lease that the primary must renew through its disk | Reasoned only. It sees a hang, but not a cap, loss or a shared fault |
| Each node judges itself against what its peers report | Chosen. A primary that cannot even do that is silent, and is replaced as before |

The primary asks its successor to take over, without draining, and resigns if that takes a timeout.

## Quick detection against false alarms

A symptom needs five slow slices of the last six, and a hang four stuck ones. So one stall of under a second never counts, and
detection takes 1 to 1.5 s. We chose that from the target of 3 s, less about 1 s for clients to log in again. No shorter
window was built: what it could gain is under a second, and a false alarm costs those same logins and leaves commits in doubt.
The false alarms that we did meet came from wrong comparisons, not from the window.

| Guard | Against |
|---|---|
| The peers' median | A fault that all share |
| The resource still does half of its best, or three quarters for the network | Overload |
| The successor's disk must do four times the primary's present work in a trial | Disks that are all capped: only the primary's queues |
| A page disk must lose that same trial by four times | Peers that look quick only because they read nothing |
| A successor that is slow within 5 s stays; a node that gave way waits a minute, and then twice as long | Whatever the others miss |

`bench/limping.py`: five nodes on one 32-core machine that other work kept at a load of 50 to 100; 6,000 `payments` a second
without receipts; 150,000 accounts on 64 MiB of cache. Seconds from the fault's start until 95% of the rate is back:

| The primary | 0.2.1: a second, over 12 s | Now, 64 clients: median and worst of five | Now, 256 clients: one round |
|---|--:|--:|--:|
| Disk capped at 1,000 operations and 30 MiB a second | 538 | 1.7, 2.4 | 2.1 |
| Drops a tenth of the packets that it receives | 1,746 | 1.7, 2.2 | 2.0 and 2.6 |
| Runs 10 ms in every 200 | 535 | 1.3, 1.8 | 2.0 |
| Page files hang | 39 | 1.3, see below | 2.1 |
| Whole disk hangs | 1,273; back after 10.0 s | 1.1, see below | 1.9 |

In one round of each hang the machine could not hold the rate at all during the 7 s watched; 99% of clients had paid again after
1.7 and 2.1 s. A second that makes up a backlog counts as recovered, so clients' own outages run up to 0.7 s longer than these
figures. Each of the 30 rounds changed the primary exactly once, and no other primary gave way in those ten minutes. The
five rounds ran with 20 probes a second, the last column with today's 10.

With all disks capped alike, three rounds moved nothing. Nor did a starved sync standby, which left p99.9 at 6.3 ms
against 4.5 before it in a round at a load of 30. Nor did 512 clients flat out for 90 s.

Not seen: a processor that is shared fairly with a busy neighbour, since a sleeping task still wakes on time. If all processors are
capped alike, the role may move once.

## False alarms of 0.3.0

| What moved the role | Cause | Now |
|---|---|---|
| Busy loops on all nodes' processors | A disk's delay included the wait for a processor, and only the primary reads | A slice is slow only by more than that slice's own lateness |
| Both standbys paused for 2 s | An unanswered probe counted in every slice, so silence passed for a lossy link | It counts for half a timeout, and once more when answered |
| Reasoned only: writers held back by [flow control](flow-control.md) | It does less than its best, which is the sign of a limp | That counts as overload |

Four bursts of 24 busy loops on three cores then moved nothing. A primary that drops a tenth of its packets still gave way, and 95% of
3,000 a second was back after 1.1 s; a starved one after 0.6 s. One round each; capped and hung disks were not run again.

## A machine too weak to lead

One virtual machine lost 39% of its eight cores' time to its host. It kept up as a standby, and as primary it made 5,600 payments a
second where its neighbours made 20,000. A standby's work says little about a primary's, so it compares its cores with the primary's
load, reads its stolen time, and tries its page disk for half a second when that load has risen by 30%. The verdict is one bit, not a
rank: passing the first member over costs every client another login. It orders elections, switchovers and the archiver's duty, and moves no
sitting primary. Only the ranking has a test; no election on such machines was measured. A cgroup's quota of processor time is not seen.

## A silent loss

The election ends about 1.05 s after the cut, as in 0.2.1. Clients that give up on a reply after 0.7 s and share what they
learn paid again after 1.3 s at the median of 64, and only the one that tried the lost host again was much later. Of 256, 99% needed 2.35 s,
which misses the target of 1.5 s. The difference is their own logins: 256 of them took 1.4 to 1.6 s on a healthy primary of that
machine, with 2.4 s or more of the client's processor time.

## Wrong guesses

- **A trial of fixed length shows a disk's rate.** It ran for 50 ms after 50 ms of warming up, and had to double the primary's
  work. A capped disk hands out its allowance in bursts of 100 ms, so with all disks capped the role moved. The trial is now a
  fixed amount of work: what the primary does in two seconds, within half a second.
- **A successor hears that its predecessor gave way before it leads.** It leads 30 ms later, and moved on again after 3 s.
- **Peers with no delay are well.** During a large query, with no commits, a primary's reads took 35 ms on a busy shared disk, and
  its idle peers reported none. It gave way. The log disk is now judged by flushes alone, and the page disk by one trial on both.
- **A slow standby at its best is only overloaded.** A disk that was always slow is always at its best. Any symptom now counts
  against a standby.
- **Probes cost nothing.** They used enough processor time to keep an idle primary looking busy, and so went on for ever.
