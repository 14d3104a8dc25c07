# An election waited for an operator, though no saved write was lost with the primary's disk

**Found by** the simulation of elections, which then excused both cases.

| Case | Cause | Fix | Test |
|---|---|---|---|
| The primary had started alone, and let no client in | It was the only recorded holder, and nothing said what the shard had before | The record keeps where the log ended (`closed_at`). If all members answer and a log reaches there, the timeline is abandoned as by a forced failover | `test_a_primary_that_let_no_client_in_may_lose_its_disk`, `Election.APrimaryThatLetNoClientIn...` |
| Its only synchronous standby was being rebuilt | That joined the set with all that was saved, but less than it owed, and so counted as an empty disk | It joins once it has flushed what it owes | `StandbysFitness.OneThatIsRebuilt...` |

`tests/shard` now excuses a stop only if no node has the log up to `closed_at`, and passed 1,500,000 schedules.

**Failed attempt.** At first the best log was chosen as ever. In seed 125114 that was one of a timeline which was never recorded.

**Cost.** A field in the record, which 0.3.0 drops; the election then waits as before. So it does after a rollback, or if the primary began with log that nobody else has.
