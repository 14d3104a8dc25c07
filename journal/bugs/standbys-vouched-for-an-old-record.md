# Standbys elected on a snapshot of etcd that their primary knew to be old

**Found by** the tester of the core. Three standbys missed a change of the sync set, etcd went back, and they followed the primary again. A partition then gave two primaries, and acknowledged payments were rewound.

**Cause.** Hearing the primary restored their vigil, as if it showed their record to be current. They ignored the generation that it reported.

**Fix.** A follower reports the newest generation that its primary had read, and nobody claims on an older record. `recover-etcd` counts on from there.

**Test.** `test_standbys_learn_from_their_primary_that_etcd_went_back`.

**Not chosen.** Raising the node's own generation: `recover-etcd` would wait for ever for a copy that only the lost primary had.

**Cost.** A field in the report.

**Also tried** by hand: the same through an older disk of the shard's own etcd, with the repository away. The old program claimed a timeline, and this one refuses.
A node of 0.3.0 reports no such generation, and is never vigilant.
