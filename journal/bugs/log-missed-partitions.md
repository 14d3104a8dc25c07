# The log command found no commit of a partitioned table

**Found by** the outside check of getting data back.

**How it showed.** `tideline log --table payments` said that there was no such commit, after a `DELETE` of 5,000 rows.

**Cause.** Writes are recorded by partition, and only the partition's own name was compared.

**Fix.** The command reads the table's partitions by SQL, which also works with a node of 0.5.0. The log does not say whose partition a dropped or detached table was. So dropped tables, and tables with the same columns, are listed as "perhaps".

**Test.** `tests/cluster/test_unbroken_past.py`.

**Cost.** More commits are marked so, and all if SQL cannot be used.
