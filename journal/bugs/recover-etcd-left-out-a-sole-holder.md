# `recover-etcd --without` left out the only node that had something

**Found by** the outside checks of elections and of rollback, on 0.3.0. It dropped what a primary had saved alone, and undid a rollback that no node had started on.

**Cause.** It only counted the names left out. A restored folder had no copy of the record, so its node never answered without etcd, and the command advised leaving it out.

**Fix.** `require_no_sole_holder` asks for `--accept-data-loss` if that node led without a sync set, or if no other has the last timeline that the record or the archive names. `rollback` leaves the record in the folder.
After an accepted loss, a node no longer waits for log that it had only heard of.

**Test.** `test_recovering_etcd_does_not_leave_out_a_node_that_saved_alone`, `test_recovering_etcd_keeps_a_rollback_that_no_node_has_started_on`.

**Cost.** None.
