# A load into many partitions ran out of memory

**Found by** the outside check of memory and growth.

**How it showed.** `COPY` into 730 partitions failed with `53200`, with `query_memory` at 256 MiB.

**Cause.** Each partition kept a batch of rows and a sorter of index entries until the statement ended. Each was too small to spill, and nothing looked at their sum.

**Fix.** Once three eighths of the budget are in use, a statement that writes several partitions writes out and frees all their buffers, whenever those have
grown by 1 MiB. That is before the sorters would spill, each to a file of its own. `UPDATE` and `DELETE` had the same buffers, and do the same.

**Test.** `test_writes_to_many_partitions_fit_their_memory`.

**Cost.** While memory is short, index entries are written in shorter sorted runs.
