# `recover-etcd` forgot that the shard was growing

**Found by** the outside check of the core, as a lead. A test then showed it.

**How it showed.** A primary saved a write alone while a member joined. It returned on an older folder, beside an empty etcd. After `recover-etcd` it led without the write, although its machine had the mark.

**Cause.** The recovery cleared `growing`, and only a shard that grows or has one member reads the mark.

**Fix.** If the newest copy of the record says `growing`, the new record keeps that and its primary. No standby serves then, or it would have a newer copy.

**Test.** `test_a_recovery_does_not_hide_what_a_growing_shard_saved_alone`.

**Cost.** Only that primary can lead next, unless a loss is accepted.
