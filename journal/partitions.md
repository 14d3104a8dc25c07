# Partitions

## The problem

At peak a shard fills 2 TB in hours, and `DELETE` must visit every row and entry. History has to leave by dropping a tree. Two of six real schemas
also use partitions. The aims: a payment into hundreds of partitions costs what it does with one, and dropping one at most doubles p99.

## Decisions

Only the chosen designs were built. The others were rejected by reasoning, not by measurement.

**One plan for all leaves that are alike.** A plan for each leaf, as in PostgreSQL, would pass the 256 KiB that a shared plan may have, and would repeat
each assumption's count 500 times. A plan on the parent's indexes would miss indexes that only the leaves have, which is how pg-boss makes them.
So leaves are grouped by the shape of their indexes, a large one of each group is planned, and one `TableScan` turns from tree to tree.
Pruning runs when the scan opens, through the `KeyRanges` that indexes use, over bounds encoded as keys. Constants, parameters and join keys need no separate code.
The price: all leaves have their columns in one order, and a path that suits the sample is used for all.

**Only the named table is locked.** Locking all leaves costs each payment 500 locks. Locking a leaf when a row is routed comes after the snapshot, so an index
built in between would be missed, or would fail a `READ COMMITTED` statement. Instead DDL on a leaf locks its parents against writers. Readers need nothing, since old
trees outlive their snapshots. So `DETACH` is one short transaction, and an audit does not hold it up. The price: a plain `CREATE INDEX` on one partition stops all writers of the parent.

**Writers are made when a row needs one,** and a plan keeps eight.

## Figures

`bench/partitions.py`, on four cores of a machine whose load was 60 to 100, with one node and a cache of 64 MiB. Rates there say little, so this is the node's
processor time for each payment, in microseconds, in three runs. A payment updates an account and inserts an entry that has an index and a foreign key; 20 were pipelined.

| | No partitions | One | 500, into the last | 500, into any |
|---|--:|--:|--:|--:|
| First version, on a disk | 19.8, 14.3, 16.8 | 14.9, 14.8, 16.9 | 12.4, 13.9, 13.0 | 20.9, 21.5, 24.9 |
| One check of a foreign key for all leaves, on a tmpfs | 24.1, 25.1, 19.2 | 22.1, 25.1, 19.6 | 23.4, 22.9, 21.1 | 24.0, 23.0, 22.3 |

The two rows ran under different loads and on different storage, so compare only within a row. In the first version's last case, a profile gave 4.7% of the node's time to making writers, and 2.5% to finding
one of each session's 500 `Reference` objects. Only the latter was removed, which cannot explain the whole change between the rows.

Detaching and dropping a million rows of 1 KB, at 2,000 payments a second, on a tmpfs:

| Detach, ms | Drop, ms | p99 in the five seconds before, ms | In the five from the detach on |
|--:|--:|--:|--:|
| 10.5 | 5.3 | 3.5 | 3.7 |
| 3.9 | 3.5 | 3.5 | 3.1 |
| 2.6 | 1.5 | 2.8 | 3.3 |

On the shared disk four runs gave 58 to 116, 6 to 37, 675 to 156 and 51 to 18 ms. Those show the neighbours, and neither prove nor disprove the aim. 10 GB on a quiet disk is still to be run.

With 500 partitions, adding a column or an index takes about a second, since the catalog is loaded again after each table.

## What went wrong

- Dropping a column before the key's left the key pointing at its neighbour. The written cases caught it.
- A GIN scan that was opened again, and pruned to no leaf, would have gone on with its last rows. Reading the code found it.
- Sharing the parent's foreign key hid a partition's own name for it from `SET CONSTRAINTS`. Deferrable or renamed keys are no longer shared.
- Over 66 random trees, nine of 30,971 answers differed from PostgreSQL's, and I looked for the fault here. With `enable_partition_pruning = off` there, all agreed. The test now turns it off.
