# Dumps with a domain over an enum, or with a sequence of another owner, did not load

**Found by** the outside check of dumps. 0.3.0 has it too.

**Cause.** Our values carry no domain, so one over an enum compares as the enum does. PostgreSQL has no operator for it, and refused the dump with `42883` or `42804`.

| Where | Fix |
|---|---|
| A view compares such a column, takes its `min`, or makes an array of it | `CREATE VIEW` stores the column with a cast to the enum. Where it has no column to cast, as in `USING`, it refuses with `0A000` |
| A check or an index compares a value that is cast to the domain | Its definition shows the cast back to the enum, as it did for columns |
| A foreign key | Refused with `42804`, as in PostgreSQL, which has no way to spell one |
| Under 0.3.0, a sequence was `OWNED BY` a table of another owner | `pg_depend` leaves that link out, so the dump loads with both owners and all rights |

On the way: a view's column `x::base` was listed as of the domain of `x`, since a cast that changes nothing left no trace.

Refusing every such view, as PostgreSQL does, was weighed. Then Tideline could not have loaded its own older dumps.

**Tests.** The last two of `tests/clients/test_pg_dump.py`, and `tests/differential/cases/retyped_keys.sql`.

**Still open.** Keys and views that 0.3.0 made stay as they are, and their part of a dump does not load until they are mended: `tests/known_issues/test_open_dumps.py`.
Such a key could be dumped only by hiding the columns' domain, and so its constraints. A view would have to be bound again for each listing of the catalog. Neither was built.

**Cost.** Tideline now refuses such a key in an older dump too.
A sequence that lost its link in a dump is no longer dropped with its table.
