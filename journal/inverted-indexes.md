# GIN indexes, and the types that came with them

Of six public ledgers and job queues, three index `jsonb` or arrays with GIN, and four have columns of arrays, rows, `inet` or `bit`.
Loading their schemas statement by statement gave the list. Their queries then added what no schema showed: JSON paths,
`PARTITION BY (a, b)`, `xmax` after an upsert, and `ctid` in a batched update.

## The index

| Option | Verdict |
|---|---|
| PostgreSQL's: one compressed list of rows for each term, and a pending list in front | Not built. Rows here are versioned by key, so two payments with a common term would wait for each other on its list, and the list would need its own undo and clean-up |
| One ordinary entry, `term + row key`, for each term of each row | Chosen. Snapshots, rollback, clean-up, standbys and the online build work as for any index. It repeats each term and key, and the room that this takes was not measured |

A term is at most 54 bytes: a long value keeps its first 48 and a checksum. So any value can be indexed, and every row that is found is tested again.

PostgreSQL's default class for `jsonb` indexes each key and each value apart, so `{"shop": 5}` reads every row that has a `shop`.
Here both classes index a checksum of the path with the scalar, and the default class adds only the keys of the top level, for `?`.
That is where the lead in the second and third searches below comes from.

Terms that must all be there are intersected by cursors that take turns to seek. At most the four rarest are used.
Terms of which one is enough are merged by the sorter, so their number is not limited.

Milliseconds, from one run of each system without a standby, on four cores of a machine that was busy with other work.
Searches are the best of twelve, and scans of three. PostgreSQL 18 had `fsync` off and its parallel workers. A document has four keys and an array three elements.

| | 10,000 rows | PostgreSQL | 500,000 rows | PostgreSQL |
|---|--:|--:|--:|--:|
| Build on `jsonb` | 48 | 58 | 1,950 | 1,582 |
| Build on an array | 19 | 19 | 531 | 971 |
| `@>` that finds one row | 0.09 | 0.24 | 0.13 | 0.20 |
| `@>` that finds a hundredth | 0.16 | 0.90 | 5.0 | 56 |
| `@>` with two common values | 0.15 | 0.37 | 2.4 | 15 |
| `@@` by the index | 0.10 | 0.17 | 0.69 | 3.2 |
| `&&` with three elements | 0.12 | 0.10 | 2.5 | 1.2 |
| `@@` on every row | 7.2 | 3.0 | 102 | 103 |
| Insert a fifth, with both indexes | 42 | 21 | 1,296 | 1,625 |
| Change one key in a fifth | 21 | 31 | 922 | 2,449 |
| Delete a fifth | 23 | 3.3 | 1,015 | 130 |
| 5,000 single inserts | 126 | 72 | 111 | 66 |
| Insert rows with a composite, `time`, `inet`, `bit` and a generated column | 18 | 31 | 516 | 1,326 |
| Filter on those four | 3.6 | 2.0 | 71 | 63 |
| Group by the composite | 3.7 | 6.4 | 59 | 129 |
| An aggregate with a step in SQL | 3.9 | 12 | 116 | 540 |

A delete removes its entries at once, which PostgreSQL leaves to `VACUUM`. Single inserts lose to its pending list.
The worst other gap was `@@` on every row, at first 557 against 84. The path was parsed for each row, each step allocated a
`std::function`, and scalars were compared through their sort keys. The three were mended together, and not timed apart.
`jsonb || jsonb` is still five times slower than in PostgreSQL, since values are kept as text.

## The types

- `inet` and `bit` are byte strings that sort as their values do, so keys, sorts and joins needed nothing new. A bit takes a byte:
  the schemas use `bit(8)` for flags, and packed bits would have needed their own comparison and key.
- A stored composite keeps the names and types of its fields, as any row value does. That wastes room, but needs no catalog to read,
  also in the stream of changes. It is right only because attributes cannot be altered, so a table's row cannot be a column.
- `ctid` could have been the row's key alone. But `DELETE ... WHERE ctid IN (SELECT ctid ... WHERE done)` relies on it to pass over a row that has changed
  meanwhile, so it is the key and a checksum of the values. It is an expression of columns, with a hidden one for the row number of a table without a key. The price is that no index serves it.

## Wrong guesses

- A new generated column was first filled by putting each source column's own filling into its expression. With a new `serial` in the same
  statement, that drew from the sequence twice. It now reads the new row.
- `xmax` first worked inside a subquery of `RETURNING` too, and gave the first row's answer for all: the subquery did not know that it depended on the row. It is refused there.
- Keeping the last parsed path took one more kind of `task_local`, and a node stopped in an unrelated statement: a process had room for sixteen kinds, counted as they were first used. The list now grows.
