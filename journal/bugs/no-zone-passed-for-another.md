# A node without a zone passed for another zone

**Found by** the outside check of elections, on 0.3.0: `node add` without `@ZONE` gave a synchronous standby that might stand beside the primary.

**Cause.** `may_be_sync` compared the empty name like any other.

**Fix.** Such a node saves writes only if no member is in a named zone other than the primary's, and `status` asks for its zone.

**Test.** `test_a_node_without_a_zone_does_not_pass_for_another_zone`.

**Cost.** In a shard that mixes both kinds, commits wait when the nodes of the other named zones are down.
