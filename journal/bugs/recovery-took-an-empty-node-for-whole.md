# `recover-etcd` took an empty node for a whole disk

**Found by** the outside check of the core, before 0.6.0 was released.

**How it showed.** Both nodes that had a payment lost their disks. One started empty while etcd still answered, and the election rightly waited. Then etcd was lost, and `recover-etcd --without` the other succeeded without a flag.

**Cause.** A node counted as [empty](recover-etcd-missed-an-empty-node.md) only if it had no copy of the record. One read of etcd gives it that.

**Fix.** If a node has no log, or less than it owes, the command applies the election's own rule to the newest copy of the record. Where that would wait for a log, it needs `--accept-data-loss`, and sequences then leap.

**Not chosen.** Counting every such node as left out. A new node that is still copying would then need the flag beside any lost one.

**Test.** `test_an_empty_folder_with_a_copy_of_the_record_is_no_whole_disk`.

**Cost.** None.
