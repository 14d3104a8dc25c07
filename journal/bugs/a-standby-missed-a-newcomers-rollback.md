# A standby without etcd missed a rollback that a newcomer led

**Found by** reading, in the outside check of the clients' record. The check of the fixes to rollback reproduced it.

**How it showed.** A standby lost its link to etcd. A node was added, and led a rollback. The standby went on showing the undone payments.

**Cause.** `Follower::prepare` read the record to find the unknown leader, and failed with clients still in.

**Fix.** It reads as the follower's other steps do, which shut clients out unless etcd answers at once.

**Test.** `test_a_standby_without_etcd_stops_serving_when_a_newcomer_leads_a_rollback`.

**Cost.** Such a standby also stops serving after a plain failover to a newcomer, which it could not follow anyway.
