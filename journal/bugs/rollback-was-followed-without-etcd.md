# A standby that could not read etcd took a rollback for a failover

**Found by** the outside check from a record.

**How it showed.** It went on showing undone payments. With no page past the target it skipped its rewind, and could lead with old sequences.

**Cause.** A follower ignored a failed read of the record, or failed on it with its clients still in.

**Fix.** If the primary's history has an earlier timeline that its record does not know, it shuts its clients out and waits for etcd.

**Test.** `test_a_standby_that_cannot_read_etcd_stops_serving`.

**Cost.** A standby that is cut off from etcd through two changes of primary stops serving until it reaches etcd.
