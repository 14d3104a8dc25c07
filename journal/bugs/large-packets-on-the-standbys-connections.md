# Large packets were lost only on the standbys' connections

**Found by** the test of [the first fix for lost large packets](link-dropped-large-packets.md). Commits waited, nobody took over, and `status` said healthy.

**Cause.** The primary tried large packets only on connections that it had opened. Log goes over those that the standbys open, and a proxy may treat them differently.
`status` asked only whether a synchronous standby was connected.

**Fix.** A member now passes the trial only if it also fetches 16 KiB from the primary, over a connection of its own. And whatever the cause, `status` has a `!` line once the primary has saved nothing for five seconds while it has unsaved log.
That also covers a shard of two nodes, in which nobody can take over.

**Tests.** `test_a_primary_whose_log_reaches_nobody_gives_way`, and `test_status_says_that_commits_wait_where_no_node_can_take_over`.

**Cost.** Two new requests between members, and three more round trips in a trial. A member of 0.5.0 refuses the new one, and so passes as before.

**Still open.** So with standbys of 0.5.0 nobody takes over. `test_a_primary_whose_log_reaches_no_older_standby_gives_way` is expected to fail.
