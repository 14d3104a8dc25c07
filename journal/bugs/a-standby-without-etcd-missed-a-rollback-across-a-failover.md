# A standby without etcd showed payments that were undone across a failover

**Found by** the outside check of the core.

**How it showed.** After a rollback to before a change of primary, a standby that could not read etcd went on showing an undone payment.

**Cause.** The new history lacked the node's last timeline. The check for a forgotten timeline then asked etcd, failed, and returned with the clients still in.
The earlier fix for such a standby came one step later.

**Fix.** Both steps read the record through one function, which shuts the clients out unless etcd answers at once.

**Test.** `test_a_standby_that_cannot_read_etcd_stops_serving[True]`.

**Cost.** None.
