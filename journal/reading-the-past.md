# Reading the past, and salvaging lost rows

Getting one table's rows back took a whole restore: hours at 2 TB, for a mistake of a few thousand rows. Yet the old versions
are on every node until clean-up removes them, some milliseconds later. The question was how to keep them, and how to find a moment among them.

## What a snapshot needs besides its position

| Part | Options | Chosen |
|---|---|---|
| `decided`, below which writers count as committed | Today's `settled`; or the value of an earlier moment | The earlier one. With `settled`, a shortcut can lead to the version of a writer that was rolled back and undone since, and the reader would take it for committed. This was the first plan, and was dropped on reading X8 |
| The catalog's version, by which schemas and plans are cached | Load the catalog afresh; or count the commits that changed it | Counting, so that nothing above `txn` has a special case |
| The position for a time | Sample it; search the log; write it with each commit; or list it afterwards | Listing afterwards |

A sample is approximate. Searching the log means keeping it for the window, which doubles the disk, and a cloned node has none.
Writing a time beside each status changes the commit's path and the format, and still needs an index. So a task reads the log behind the writers,
mostly from memory, and stores a few bytes for each commit in a tree that every store already has, empty. Release 0.4.0 never looks there, so it needs no gate.

An idle log must stay still, so there are no pulses. The price is that a standby refuses a time until it knows of a later commit.
The open stretch's base moves only when the meta page has changed, which lets clean-up finish and then stops.

## What it costs

One node in `/dev/shm` with 128 MiB of cache, 20,000 accounts, 8,000 payments a second with receipts for 15 s. Three runs each, in turn, on four cores of a crowded machine.

| `history_window` | Processor time for a payment, µs | Of that, the listing | p99, ms | Data afterwards, MiB |
|---|---|---|---|---|
| `0s` | 110; 118; 119 | | 9; 9; 10 | 109 each |
| `1h` | 126; 122; 122 | 1.3; 1.2; 1.3 | 42; 46; 28 | 735; 696; 700 |

Listing is 1%. Keeping is the cost: 5 KiB a payment here, and up to the 8.4 KB that one logs, which is 20 GB a minute at peak. The cause of the higher p99 was not looked into.

**So the default is no window.** One that peak could afford would last seconds, and nobody finds a mistake that fast. A default that is bounded in bytes would
suit small shards, but would silently keep deleted rows in their backups, and slow their queues. `salvage` works without a window too.

The window keeps at most half of the room that is left. On a disk of 512 MiB, 630 MB of updates under a window of an hour met no refusal.

## Checked

Three nodes with a window of 15 s ran for 100 s, twice. Writers counted up through a large value, a queue and a table that was dropped or truncated, and rolled back a fifth or more.
Readers asked all nodes for random times. Between the two runs came 8 kills of the primary, 8 of all nodes and 4 switchovers.
All 8,559 answers were whole, agreed between nodes, and fitted the writers' own clocks. In the second run no time within 13 s was refused; the first also asked for times before the shard existed.

## Privileges

Today's grants alone would let a role read a column that was dropped, or a view's text that was narrowed, before the grant was made. So a grant must hold at both moments.
A sequence has no old values, and is refused. That stops `pg_dump` with data, which reads every sequence in one query.

## Salvage

| Way to find the lost rows | Why not, or why |
|---|---|
| Copy the old table into the shard, and join there | It writes the whole table through the log |
| Decode the commit's log | A `DROP` or `TRUNCATE` logs no rows |
| Merge two sorted streams in the command | It must then order every type as the server does |
| Ask the present about 5,000 old keys at a time, and follow foreign keys from those that are gone | Chosen. It is plain SQL, so the window and a copy share all code |

From two tables of 2 million rows, under 2,000 payments a second, it salvaged a million rows in 13.3 s with 24 MB of memory. Their `DELETE` had taken 4.1 s.
With `--where`, 2,000 rows took 0.08 s.

Two mistakes showed when it was tried by hand. One `UPDATE` put back all the links of an unlinked row, and so overwrote a later change; now each foreign key has its own, for links that are still cleared.
And naming a partition found no cascades, since the keys refer to its table.
