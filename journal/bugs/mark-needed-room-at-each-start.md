# A single node took no writes after a restart, if the disk of its mark was full

**Found by** the test of the fixes to storage, before 0.6.0 was released.

**How it showed.** The data's disk had room, and the machine's own was full. The node ran on, but after a crash it never took writes again. `status` said that it was replaying its log.

**Cause.** Each start wrote [the mark](single-node-led-on-an-older-folder.md) to a new file.

**Fix.** The file that is there is used again. If there is none and none can be made, `status` says so.

**Test.** `test_a_single_node_restarts_though_the_disk_of_its_mark_is_full`.

**Cost.** None. A first start still needs one block, and so does a start after a clean stop that an etcd elsewhere has recorded, since that removes the file.
