# A replacement's member of etcd was never noted

**Found by** the review of tests that [the rule about rivals](../keeping-rivals-apart.md) had changed. During `node replace`, both old standbys' machines failed before the new node first started. The primary never let it save writes.

**Cause.** A node read the metrics of only those members of etcd that its settings name, and `node replace` leaves the settings behind. So it could not see that most of etcd had run on, and the new node counted as a third suspect.

**Fix.** With the shard's own etcd, it also asks the members that etcd lists.

**Test.** `test_a_replacement_that_starts_late_joins_the_sync_set`. It waits for the note, which takes up to ten seconds. Before that, the new machine may be on an older disk for all that the primary knows, and it still waits.

**Cost.** One more request to etcd for each note, while a member is away.
