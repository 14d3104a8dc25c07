# `rollback --without` left the lost node in the operator's settings

**Found by** reading the journal's leads, where it stood as "not run".

**How it showed.** `admin_seeds` still named the node, so a later `recover-etcd` would ask for it.

**Cause.** Each command that removes a member updates that list by itself, and this one did not.

**Fix.** The rollback of a running shard does so too. That of a stopped shard runs on a node's machine, which has no operator's folder.

**Test.** `test_a_rollback_without_a_node_takes_it_out_of_the_operators_settings`.

**Cost.** None.
