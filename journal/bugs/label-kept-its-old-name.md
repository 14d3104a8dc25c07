# A renamed label kept its old name

**Found by** the tester of the clients, and the check of [an earlier fix](waiting-ddl-took-old-names.md). 0.3.0 has it too.

**How it showed.** After `RENAME VALUE 'held' TO 'frozen'`, `state::text` still gave `held` in a write that had waited for a row, under an older `REPEATABLE READ` snapshot, and in an open cursor. The first two stored it.

**Cause.** Labels were named by the catalog of the statement's snapshot. PostgreSQL names them by the newest.

**Fix.** `Runtime::find_enum` is the one source for input, output and `enum_range`. It moves to the newest catalog with each snapshot, after a wait for a row or a table, and when a cursor goes on.
Writers at `REPEATABLE READ` therefore need no `40001` after a rename, and may use a label that was added since.

| Weighed | Why not |
|---|---|
| Only output takes the newest names | After a swap, `state::text::state` would store the other label |
| Look at the newest catalog for each value | One scan could group a label under two names, and helpers would contend for the catalog |
| Read-only snapshots take the newest too | `pg_dump` reads `pg_enum` as of its snapshot, so its rows would not load, or load as other labels. They keep their snapshot's names |

**Tests.** Those of labels in `tests/differential/test_changed_names.py`. The one for read-only snapshots passed before too, and guards that exception.

**Cost.** In a database with an enum or a domain, a `FETCH` looks at the present, so its answer waits for the primary's confirmation as a query's does.
