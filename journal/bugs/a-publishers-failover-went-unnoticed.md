# A subscriber kept commits that its publisher had lost

The outside check of streams found it. PostgreSQL failed over to a standby that lacked 9,000 rows, during a first copy. The shard kept them, skipped a new payment, and showed no error.

Each start compared only the stream's position with the end of the publisher's log. Copied tables have later positions. And the comparison held only while that log was shorter.

Every stored position now has PostgreSQL's timeline, and each start asks where that timeline ended, for the stream and for each later copy. A standby's timeline can change under a running stream, so positions from one store none. They keep the weaker test.

The cost is four bytes in each record of progress, which 0.5.0 ignores.

The test is `test_a_failover_that_loses_commits_shows_though_the_log_has_grown` in `tests/cluster/test_subscription_gaps.py`.
