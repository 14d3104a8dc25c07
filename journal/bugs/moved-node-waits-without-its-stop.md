# Open: a single node that has moved waits, if etcd knows of no clean stop

**Found by** the test of the fixes to storage, before 0.6.0 was released.

**How it showed.** A single node was stopped cleanly, and moved to a machine with an empty etcd. After `recover-etcd` it did not lead, and said that it had not stopped cleanly. The same followed if etcd had been stopped before the node.

**Cause.** [The check for a move](single-node-led-on-an-older-folder.md) takes only etcd's word for a clean stop. A note in the folder would not do, since an older copy from an earlier stop has one too.

**Not fixed,** but for the message. Without the check, an older copy leads and drops saved writes in silence, which is worse. `failover --accept-data-loss` keeps all that the folder holds, but sequences leap and slots are lost.

**Test.** `test_a_single_node_that_stopped_cleanly_moves_without_its_etcd`, which is expected to fail.
