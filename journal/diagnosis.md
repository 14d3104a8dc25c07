# Saying why payments are slow, and what "healthy" means

**Problem.** One idle transaction stopped all payments for 35 s while `status` said healthy. It also said so of shards in which one
standby's death stopped commits, or in which the standbys could not reach each other, so that no failover could happen.

## What commits wait for

| Option | For | Against |
|---|---|---|
| Rates of the totals that sessions add up when a wait ends | Exact, and already there for metrics | A wait that never ends never shows, and that is the case above. It needs a thread and a window |
| Sample the sessions all the time | History | A copy of 2,000 sessions several times a second, on an idle node too |
| Sample on request: ten looks in a quarter of a second (chosen) | Sees hung waits, and costs nothing until asked | `status` takes a quarter of a second longer on a busy primary |

Counting each session for its own wait would nearly always blame locks: the busiest account makes a queue behind whoever holds it, and that
one waits for the disk or a processor. So a waiter counts for what the head of its queue waits for, and "a lock" is named only if the head
waits for nothing in the node.

Overload and a starved processor look the same from a session: it stands in its worker's line. The cores that the process used meanwhile tell
them apart. Neither shows as latency in the node, because the queue is at the clients, so they have a rule of their own.

## Whether the next fault is survived

A check for each known case (zones, bars, firewalls) would miss the next one. Each standby instead probes its peers as a candidate does, drops the
primary's answer, and calls the election's own `consider_claim`. The primary counts the standbys that `may_be_sync`. The metric comes from a rehearsal
every 5 s. `status` asks for a fresh one, since one that is 5 s old would call a shard unhealthy just after a restart.

It does not rehearse etcd's own election or the repository; those have their own watches. The simulator does not yet check that "healthy" implies survival.
