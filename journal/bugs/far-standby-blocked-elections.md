# A synchronous standby 230 ms away blocked every election

**Found by** the tester of the core, with real packets. `status` had been healthy, and then advised accepting a loss.

**Cause.** A new connection takes five round trips, and a question had one `failover_timeout` at most. One that timed out dropped its connection, so no later one was quicker.

**Fix.** A question goes on for four seconds after its asker has left, and leaves its connection for the next. A standby's time to open a stream grows with the round trip that it has just seen.

**Test.** `Peers.AMemberIsHeardThoughEachNewConnectionOutlastsTheQuestion`. In the tester's run, writes were back after 4.4 s.

**Cost.** A few more threads wait for a frozen member. Past a round trip of about 600 ms, no connection opens in time.
