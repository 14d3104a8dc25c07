# One synchronous standby or two

A write is saved once the primary and one standby have flushed it. The question is how many standbys
may be that one. More make a slow standby harmless, but a failover must hear from each of them.

Five nodes on one quiet 32-core machine, `ledger`, one run each:

| Sync set | p50 and p99 at 40,000 a second | p99 and worst at 20,000 a second while a member is frozen | Commit |
|---|--:|--:|---|
| Two (chosen) | 1.8 ms, 4.9 ms | 2.7 ms, 6 ms | |
| One | 1.8 ms, 4.3 ms | 482 ms, 517 ms | `c8eed33` |

We expected the faster of two flushes to cut the quiet tail. It did not, since all nodes share one
disk. The gain is that losing a member goes unnoticed, where a set of one stalls every commit until
the member is declared lost and replaced in etcd.

Three or four were not built. They help only when two standbys stall together, and they make an
election wait for more nodes: with all four, losing the primary and any one standby stops the shard.
