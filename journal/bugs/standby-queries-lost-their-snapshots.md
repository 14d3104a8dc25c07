# A standby's query failed with `40001` after a restart, a failover or a short lag

**Found by** the outside check of roles, on 0.3.0, and for the lag by the tester of the core, on 0.4.0.

**Cause.** Clean-up heeded only standbys that served already, gave them one second to find a new primary, and let one without a query trail by one second, where flow control allows four.

**Fix.** It heeds every connected standby, and a standby serves only past what was saved once the primary had noticed it. A new primary waits ten timeouts for members that have yet to report. A sound standby may trail by ten seconds.

**Test.** `StandbysHold.OneThatIsAboutToServeCounts`, `StandbysHold.OneThatServesIsTakenAtItsWord`, `test_a_standbys_query_outlives_a_failover_that_it_is_slow_to_follow`.

**Cost.** A rejoin takes 30 ms longer. A lagging standby keeps up to ten seconds of old row versions on every node, and a dead one as much after a failover.

A query that began further behind could still fail; [it now waits](lag-cost-pages-or-queries.md).

**Failed attempt.** Ten seconds for every standby: one that was starved of its processor then grew the primary's pages from 183 to 647 MiB in 20 s.
