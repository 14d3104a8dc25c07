# A publisher's lagging standby hid a slot that had moved on

The outside check of streams found it. After a rollback, a subscription to another shard missed the commits that it had given up, with no error.

It looked for a gap in `pg_replication_slots`. On a standby that is a replayed copy, while the stream starts where the primary says.

The sender now gives a notice when it starts past the position that was asked for, and the subscriber stops at that. Having the standby's view wait for the primary would not do: the subscriber asks by a second connection, which may reach another host. It costs one notice.

The test is `test_a_shard_says_when_it_starts_past_the_position_asked_for` in `tests/cluster/test_subscription_gaps.py`.
