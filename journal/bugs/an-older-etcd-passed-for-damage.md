# An older etcd passed for damage on the node's disk

**Found by** the outside check of the core.

**How it showed.** etcd stopped just as the leader of a rollback had stored its plan, and returned from a snapshot. The leader marked itself `unusable`, although no page was touched. A pair then took no writes until a resync.

**Cause.** A record that had gone back gave the same kind of error as a damaged page, and the roles give up on that kind.

**Fix.** The node's cache of the record never gives that kind. A record that is old, or fails its checksum, counts as etcd being unavailable. That covers every caller, such as a follower during a resync.

**Test.** `test_a_leader_takes_an_older_etcd_for_no_damage_of_its_own`.

**Cost.** None.
