# Open: a single node that has moved waits, after a crash or without its etcd

**Found by** the test of the fixes to storage, before 0.6.0 was released.

**How it showed.** A single node was stopped cleanly, and moved to a machine with an empty etcd. After `recover-etcd` it did not lead, and said that it had not stopped cleanly. The same followed if etcd had been stopped before the node.

**Cause.** [The check for a move](single-node-led-on-an-older-folder.md) takes only etcd's word for a clean stop.

**A wrong guess** was that a note in the folder would not do, since an older copy from an earlier stop has one too. But each start records a new timeline, so etcd shows that such a note is old.

**Fixed in part.** A stop that etcd misses is noted in `stopped`, with its timeline, and that node moves freely (`test_a_stop_that_etcd_missed_lets_a_single_node_move_but_not_go_back`).
Otherwise an operator who knows the folder to be the newest creates a file in the folder of marks. Unlike `failover --accept-data-loss`, that is no accepted loss, so sequences do not leap.

**Why the rest waits.** In run A the node stops at *p*, and its folder moves to a machine with an empty etcd. In run B the folder is copied at that stop, the node starts again while the repository is away, as the manual allows, and saves a write.
The copy then moves. The new machine sees the same in both. After a crash, B needs no second start: the copy is taken just before the last write.

**Test.** `test_a_single_node_that_stopped_cleanly_moves_without_its_etcd`, which is expected to fail.
