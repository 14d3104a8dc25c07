# A promoted primary ran out of frames, for good

With 16 MiB of cache, 240 writers on a primary that had just been promoted stopped the shard. Nothing moved after the clients had left, no failover came, and `sessions kill` did nothing.

**Causes.** There were four.

| Cause | Fix | Test |
|---|---|---|
| A standby's pending edits take up to three quarters of the cache. A promotion set the merger's mark just above what they held, so cold edits stayed for ever | The mark drops to a primary's share. The merger works them off at the lowest urgency, since the new primary's misses need the disk | `APromotedCache.TakesBackTheFramesThatItsEditsHeld` |
| The limit on writers and the allowance for reading ahead counted all frames | They count the usable ones. Half are usable on a settled primary, so the manual's limit is unchanged there | The same, and `ATinyShareOfFrames.AdmitsFewerWriters` |
| A wait for a frame ended only when the cache closed | A client's task carries its check for a cancel or a timeout, and looks every 100 ms. If every frame is pinned and none is being read, it fails with `53000`, and its pins go | `EveryFramePinned.*`, `AWaitForAFrame.EndsWhenItsStatementIsCancelled` |
| Nothing watched for it | After five failover timeouts the instance counts as failed, so the node closes it and ends its turn | `Instance.FailsOnceItsCacheHasBeenStuckForLong` |

**Considered.**

- *Lending frames beyond the budget* when all are pinned. No client would be refused, but the node would pass `cache_size` by up to three quarters just when it is small.
- *A smaller share for a standby's edits.* It would cost every standby more writes, all the time, for a moment after a promotion.
- *Limits alone.* They cannot be exact: a writer keeps two pages, but pins several more while it splits a leaf, and readers have no limit.
- *A symptom for the health watch.* Its kinds travel between nodes, 0.4.0 knows no cache, and it would have blamed the disk again. Closing the instance also helps a single node, and a paused one.
- *Counting every long wait as stuck.* A full or hung disk makes waits long too, and a new cache would not help with those.

A commit and a rollback need no frame, so neither can fail in this way.
