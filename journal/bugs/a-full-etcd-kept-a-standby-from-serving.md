# A full etcd kept a restarted standby from serving

**Found by** the outside check of [the rule about rivals](../keeping-rivals-apart.md), before its release. A standby restarted on a machine of the shard's own etcd while that was full, and answered no query.

**Cause.** It must know that its primary has ruled out a rival since the restart. It learnt that only from being named in the record, which takes a write.

**Fix.** After two seconds without its name there, it asks the primary to rule out a rival anew. The proof is the same, and needs no write.

**Test.** `test_a_restarted_standby_serves_while_etcd_is_full`.

**Cost.** One more kind of request between members.
