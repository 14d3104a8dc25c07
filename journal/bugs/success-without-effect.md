# Statements reported success and did nothing

A dropped column's values stayed in their rows, and so in every new backup. `VACUUM FULL`, PostgreSQL's way to be rid of them, answered
`VACUUM` and left all 300 of 300 values in the next backup. No option of `VACUUM` was even read.

## Erasing a dropped column

| Option | Outcome |
|---|---|
| `DROP COLUMN` rewrites the table | Tried in 0.4.0: it held the table for 2.4 s for each million rows, and needs room for a second copy |
| Backups leave the values out | Not built. A backup's pages must equal the node's, since log is replayed onto them |
| A background `UPDATE` of each row | Not built as the main way. Each would fail any `REPEATABLE READ` payment that had begun and needed the row, and would copy the value into a version page |
| The same with versions that count as mere locks | Not built. A writer that had read a large value would share pages that the eraser had just freed |
| Overwriting settled versions in place, with an `UPDATE` for the rest | Chosen (S17, X10) |

The first idea was to zero the bytes of any committed version, since its length would stay. That is wrong. An earlier version is told by the bytes that it
shares with a later one, and a dropped column's bytes can match a live one's by chance. Only a version that nobody steps back from may change.

That the work is done must be stored, or every failover would read the whole table. A field in the table's record would fail `REPEATABLE READ` writers a second time,
and 0.4.0 would refuse the record. So it is a row without versions in a spare well-known tree. Progress within a table is not stored.

The eraser first kept a `Transaction` from the start, and four tests that count them failed. It now makes one only once some table has a dropped column.

One run each, with three nodes on four cores of a crowded machine, a million rows, and four `REPEATABLE READ` clients that roll back one payment in five:

| | `DROP COLUMN` | Erased after | Payments a second, before and during | p99, before and during | Errors |
|---|--:|--:|--:|--:|---|
| Undisturbed | 20 ms | 4.5 s | 562, 645 | 15.2, 14.9 ms | None |
| The primary killed 2.5 s after the drop | 18 ms | 4.5 s | 856, 875 | 9.2, 9.4 ms | The four lost connections |

Both times the next backup held no value, and the books balanced on all nodes. The clients, not the server, set these rates. `VACUUM FULL` then took 0.6 and 0.8 s.

## Siblings

Some sixty statements and options that might be ignored were tried. Most were refused already, `CLUSTER` and `CHECKPOINT` among them.

| Was accepted | Now |
|---|---|
| `VACUUM FULL` | Rewrites each table in a transaction of its own. Readers go on, since they need no lock for that (S1) |
| Any option of `VACUUM` or `ANALYZE` | Unknown ones are errors. Those that `FULL` would have to heed, such as `SKIP_LOCKED`, are refused with it |
| `REINDEX` of a primary key | Rewrites the table, which is that index |
| `GRANT MAINTAIN` | Refused by itself. A dump lists it wherever something was revoked from `ALL`, so among others it is accepted, and the manual says that it gives nothing. A new stored right would outlive a `REVOKE ALL` on a primary of 0.4.0 |
| `CREATE EXTENSION` in a schema that does not exist | An error |

Plain `VACUUM`, `ANALYZE` and `DISCARD PLANS` still do nothing, as what they ask for is always being done.
