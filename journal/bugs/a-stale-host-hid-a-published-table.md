# A stale host hid a published table from a subscriber

**Found by** the outside check of clients.

**How it showed.** The first host of a publishing shard was a standby that was cut off, so the stream had moved to the next. Rows of a new partition were then skipped with no error, and the rest of each commit was applied. A first copy could not begin either.

**Cause.** A cut-off standby refuses a login for replication, but takes a plain one. The subscriber asked over a plain one whether the table was still published, and the old catalog said no. The copiers went there too, for another node's snapshot.

**Fix.** All connections of one start go to the host, address and port that the stream reached. A balancer can still part them, so a node must show that it has the commit before it is asked about that commit's tables. Otherwise the start is tried again.

**The fix had a bug of its own,** which its check found. libpq ignores an empty value, so a socket in a folder kept the user's list of `hostaddr`, and every second connection failed. That form now names no host, and relies on the commit alone.

**Not chosen.** Logging in for replication each time. That takes a sender's place on PostgreSQL, and a standby that only lags still lets it in.

**Cost.** One more question for each table that is unknown here. If the stream's host takes no further connection, the start fails and is repeated, where another host was asked before.

**Tests.** `tests/cluster/test_subscription_hosts.py`.
