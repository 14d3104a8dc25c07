# Nodes took etcd's members from settings that were out of date

**Found by** the tester of the operator's tools, twice.

| Showed | Test |
|---|---|
| **A loss.** During `node replace`, the successor ran a member of etcd that the others' files did not name yet. It saved writes with the primary and went off, and the primary came back on an older disk. The shard elected without those writes | `test_an_older_disk_from_a_replacement_passes_over_no_write` |
| After etcd was grown as the manual said, running nodes still knew one member. `status` was healthy, and the loss of that machine stopped the shard | `test_status_names_a_member_of_etcd_that_a_node_does_not_know_of` |

**Cause.** `etcd_peers` is read at a node's start, and changes only when an operator copies the file. A silent node that it left out counted as no machine of etcd, so nothing was doubted.

**Fix.** Where it can change the verdict, a node asks etcd for its members, which even an older etcd names rightly for its own time. Without an answer, or with a member that has not started, every node counts as one.
A node also reports a member that its settings lack, and the manual has the missing restart.

**Cost.** One request to etcd in an election beside a silent member and a restarted one, and one every ten seconds.
