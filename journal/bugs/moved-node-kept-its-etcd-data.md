# A node that got a new address never rejoined the shard's own etcd

**Found by** the tester of the operator's tools. `serve-etcd` ended at once with status 0, and the runbook's remedies changed nothing.

**Cause.** `node replace` gives the machine a new member of etcd. Its disk still had the removed member's data, so that one was started.

**Fix.** The node that was last given a place asks the others for their members. If its place is unused, and its data bears none of their ids, it moves the data to `data.etcd.removed` and joins.
An unused place alone is no proof, since a member that has just joined may crash before it announces itself.

**Test.** `test_a_node_that_moves_with_its_disk_takes_its_new_place_in_etcd`.

**Cost.** That node's etcd starts up to four seconds later if both others are silent.
