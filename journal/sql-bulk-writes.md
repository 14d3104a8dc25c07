# Writing many rows

**Problem.** The first comparison with PostgreSQL 18, on 2 million rows, had index builds and bulk deletes at a
third of its speed. Each row took its own descent, latch, search for a gap, checksum update and log record, and
a delete's index entries came in random order.

| | Row by row, busy machine | In batches, idle machine | PostgreSQL: busy, idle |
|---|--:|--:|--:|
| Index build | 3,927 ms | 895 ms | 1,215, 1,023 ms |
| Delete of half, with an index | 3,393 ms | 1,179 ms | 927, 1,142 ms |
| Update of half | 1,250 ms | 642 ms | 12,880, 10,185 ms |
| COPY in | 5,069 ms | 1,677 ms | 4,615, 3,959 ms |

PostgreSQL's two columns show how much of each change is the machine. COPY also gained from faster parsing.

**Choice.** `Transaction::write_batch` makes the uncontended writes of one leaf in one log record, and stops at
anything else, which the caller does by the calls for single rows. So there is one set of rules for waits and
conflicts. Entries of indexes are sorted and written when the statement ends. A new index is loaded without
row versions, since only a snapshot that sees its catalog row can reach it.

**Not taken** (reasoned, not measured):

- *Building trees bottom-up.* It would save the splits, but is a second way to make a valid tree.
- *Batching inserts when there is a second unique index.* Rows and entries would be locked in another order than
  a single row locks them, and two clients retrying the same load could deadlock instead of seeing a duplicate.
- *Leaving dead entries to clean-up,* as PostgreSQL does. It would win the delete, but every index read would
  then have to visit the table.

**Tried, with no gain.** The delete's million entries just overflow the sorter's 64 MiB. Reserving its table at once, so
that they fit, gave 461 to 596 ms against 506 to 570 (six runs each, in turn, on a busy machine), and index builds did
not change. Of the statement's time, rows take about half and the index's entries the other half.
