# Salvage missed a table that was attached since

- **Found by** the outside check of the operator's tools.
- **How it showed.** After the moment, a table with rows became a partition of one that has a foreign key, and a `DELETE` cascaded into it. The command put back only the parent's rows, and exited 0. With the partitioned table named, it said that no row was missing.
- **Cause.** A key belongs to the partitioned table, and that was read in the past, when it lacked the partition. Only detached partitions were noted.
- **Fix.** Each of today's keys also counts for the old tables that were attached to its table since, and these are searched under their own OIDs. One that was attached to the named table is a doubt, like a detached one.
  A key that an existing table inherits is now listed in the history of the table that it refers to. So it is a doubt if the key has gone again.
  Reading the fix showed the same hole on a key's other side: a key is added to a partitioned table, cascades from a partition, and that is detached. Keys that were added to a former parent are now a doubt, and `ATTACH` lists the parent in the table's history, since neither moment need show it.
- **Not chosen.** Searching a table that was attached to the named one. `--where` may not fit its old columns, and the rows that were removed to make it fit its bounds would count as lost.
- **Test.** `test_a_cascade_is_followed_into_a_table_that_was_attached_since`, `test_a_younger_key_to_a_former_parent_is_a_doubt` and `test_an_attached_table_that_is_not_searched_is_a_doubt`, in `tests/cluster/test_salvage_identity.py`.
- **Cost.** The history lists 200 keys. After a key is added to a table with that many partitions, any salvage from before it has a doubt.
