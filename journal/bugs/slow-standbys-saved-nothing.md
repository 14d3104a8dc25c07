# A slow or far standby never saved a write

**Found by** the outside checks of roles and elections, on 0.3.0. A shard that grew from one node went on saving on one disk, and one that got a far zone in one zone. A far standby that restarted kept its old seat, which blocked the next failover.

**Cause.** `choose_sync_set` took promptness for a condition, and changed nothing while no standby was prompt.

**Fix.** It takes the best standbys that there are, however slow, and always renews or drops a seat whose process is gone. `status` says when writes are on one disk or in one zone.

**Test.** `tests/cluster/test_sync_set.py`, `SyncSet.ASlowStandbyIsBetterThanALostOneOrNone` and its neighbours. `SyncSet.ReplacesOnlyWhoIsLost` had asserted that two lost members stay rather than a slow standby join.

**Cost.** Commits take as long as that standby does.

**Sibling,** found by the tester of this fix: a growing shard ignored a standby of its own zone once a node of another was registered. `SyncSet.AGrowingShardTakesItsOwnZoneUntilAnotherIsThere`.
