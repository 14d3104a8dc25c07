# `recover-etcd` asked a node of 0.5.0 beside upgraded ones

**Found by** a run of the manual's procedures in a shard that was being upgraded, before 0.6.0 was released.

**How it showed.** etcd and one node's folder were lost. The command said that this node did not answer, though it ran on an empty folder, and advised leaving it out.

**Cause.** The command asked the first node that had the newest copy of the record. That node makes the checks, and one of 0.5.0 has none of the later ones.

**Fix.** Among equal copies, it asks an upgraded node. If only nodes of 0.5.0 have the newest copy, one of them is still asked, with the checks of its release.

**Test.** `test_an_upgraded_node_makes_the_checks_beside_one_of_the_last_release`.

**Cost.** None.
