# A first standby served while writes were saved on one disk

**Found by** the outside check of the clients' record.

**How it showed.** etcd became full while a single node's first standby copied it. `node add` exited 0 and the standby served, but payments were acknowledged without it.

**Cause.** The primary saves alone until a swap has recorded a sync set, and the standby did not wait for that.

**Fix.** A standby lets no client in while the record says `growing`. It first tells the primary that it has caught up, since a far standby is seated only then.

**Test.** `test_a_first_standby_lets_no_client_in_while_writes_are_saved_on_one_disk`.

**Cost.** That standby, and `node add`, wait for etcd. The primary's writes do not.
