# Subscriptions

**The problem.** The only way in was a dump, which stops a ledger for as long as it takes to load.

## Decisions

| Question | Options | Why |
|---|---|---|
| How to apply a row | Call `TableWriter`, or **run a prepared statement in an internal session** | The second keeps indexes, domains, partitions, rights and publications with no second copy of their logic. Partitions and generated columns were added meanwhile, and needed only a look at partitions' triggers. The first was not built, since the second is fast enough: see below |
| Equal rows under `REPLICA IDENTITY FULL` | A `ctid`, or **a flag that stops the statement after one row** | The same flag keeps statement triggers quiet |
| Where progress lives | The catalog, or **a tree for each subscription** | Each commit in the catalog would make all sessions plan again |
| Several commits in one | Not built | A conflict would take earlier commits back with it. Commits do not wait to be saved anyway |
| The first copy | PostgreSQL's slot and catching up for each table, or **one temporary slot, and one stream that waits** | Each table only needs its snapshot's position. The price is that a `REFRESH` delays the other tables' changes |
| Parts of a table | Ranges of keys, or **ranges of `ctid`** | Key ranges could resume under a new snapshot, but need both sides to order keys alike, and an update may cross ranges. Pages work for any table. The price is that a failover begins the table again |
| A rollback or a restore | Compare timelines, as slots do, or **compare the slot with the stored position** | The second also catches a slot that was replaced or used by another, and lets a rollback pass that gave up nothing confirmed. It needs idle progress to be stored before it is confirmed, five times a second at most |
| Connecting | libpq's polling calls, or **its blocking one on a detached task** | The polling calls still block on a name, and give no host a time limit. A step-down must wait for neither |

## Runs of `bench/move_in.py`

PostgreSQL, three nodes and the load shared four cores of a machine with a load of 50 to 90, so these are lower bounds. The nodes' data was in memory. Payments were offered at 5,000 a second, and replaced no receipts.
The primary was killed once the first table was copied, and again during the stream. In each run both sides were equal at both switches, and no payment was lost or doubled.

| Ledger | PostgreSQL held | Copy | A backlog is applied at | Pause to move in | Pause to go back |
|---|--:|--:|--:|--:|--:|
| 0.3 GB | 4,999/s | 7 s | 18,500/s | 1.1 s | 1.2 s |
| 2.2 GB, PostgreSQL on a busy disk, caches of 256 MiB | 2,888/s | 67 s | 6,800/s | 4.1 s | 2.9 s |
| 2.2 GB, PostgreSQL in memory, caches of 256 MiB | 5,000/s | 59 s | 7,800/s | 5.7 s | 2.5 s |

Comparing the two sides took about 40 s at 2.2 GB, so it cannot be done inside the pause. Only its two snapshots are taken there.

## For Debezium

`pg_current_xact_id()` appends a record that frees nothing, so that the transaction has a status and a commit. A message is a note, and one that is not transactional has a transaction of its own.
`pg_current_snapshot()` stays refused. A snapshot here is a position, and nothing keeps the ids that were open at it: `RecentCommits` is lossy, and a standby has none.
A list that is nearly right would make an outbox reader skip rows.
