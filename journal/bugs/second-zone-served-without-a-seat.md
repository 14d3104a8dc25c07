# A second zone served before it saved writes

**Found by** the outside check of the core.

**How it showed.** The first node of a second zone caught up while etcd was away. It served, and writes were still saved in the first zone alone.

**Cause.** A standby waited for the sync set only while the shard grew from one node.

**Fix.** One in another zone also waits while the recorded set has a member that the zones rule out.

**Test.** `test_a_second_zone_serves_only_once_it_saves_the_writes`.

**Cost.** That node serves no reads until etcd is back.
