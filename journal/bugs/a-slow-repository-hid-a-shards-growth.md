# A slow repository hid that a single node had grown

**Found by** the check of [the fix for a first machine that goes back](a-first-machine-forgot-its-standbys.md), before 0.6.0 was released.

**How it showed.** A single node gained a standby, and both saved a payment. Its machine went back to a snapshot from before. The repository answered, but took 1.2 s for each listing.
The node led alone, and gave the payment's number again.

**Cause.** It waited 16 s for the archive, but only one `failover_timeout` for the notices. Notices that were late, or whose listing failed, counted as none.
That haste is meant for shards in which other members answer.

**Fix.** Wherever a single node needs the archive, it now needs the notices too, and waits as long for them.

**Test.** `test_a_single_node_takes_no_unread_notices_for_none`.

**Cost.** After a restart of etcd, such a node starts later by one slow listing.
