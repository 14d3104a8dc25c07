# A single node's disk takes its last writes with it

**Open.** It follows from the design. A shard of one node saves on one disk, and the archive trails it. If that disk is lost, or its earlier log is damaged, the writes in between are gone.

**No fix.** A second copy before each acknowledgement is a standby.

**Test.** `test_a_single_nodes_last_write_outlives_its_disk`, which is expected to fail.
