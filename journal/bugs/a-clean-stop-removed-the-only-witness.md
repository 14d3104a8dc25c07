# A clean stop removed a single node's only witness

**Found by** the outside check of the core, before 0.6.0 was released.

**How it showed.** A single node saved a payment while its repository was away, and stopped cleanly. Its folder went back to a copy, and its etcd, on another machine, lost its data. After `recover-etcd` it led without the payment.

**Cause.** The node removed [its mark](single-node-led-on-an-older-folder.md) once etcd had its clean stop, and so left that knowledge to etcd alone.

**Fix.** Only the mark in memory goes. The one on disk stays, as it always did beside the shard's own etcd.

**Test.** `test_a_single_nodes_mark_outlives_its_clean_stop`. `test_a_single_node_waits_while_it_cannot_keep_its_position` had demanded that both marks go, and now demands that exactly the one on disk stays.

**Cost.** One small file stays in the folder of marks after the last stop of a shard. An older copy of a single node now waits on the original's machine after a clean stop too, so two tests give their copies other folders of marks.
