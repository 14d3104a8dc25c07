# An index's keys depended on the session that wrote them

**Found by** the outside check of queries, on 0.3.0. Under a unique index on `x::text` of a float, or on `(at AT TIME ZONE 'IST')::date`, a session with other settings
deleted one row and removed another row's entry. The index then missed that row, and admitted its duplicate.

**Cause.** Both expressions count as immutable, as in PostgreSQL, yet read `extra_float_digits` or `TimeZone`. PostgreSQL never computes an old entry again; we do, and did so under the deleting session's settings.

**Fix.** Entries are always computed under the default settings. A session for which the expression could mean something else (`expr/settings_read.h`) does not read the index.
An index is refused if it abbreviates the creating session's own zone, since it would not mean what its author sees. Entries of older releases may
have other keys, so before one of such an index is erased it must point to the row at hand; otherwise the statement fails with `XX001`.

**Rejected.** Marking these expressions stable would refuse every index on a zone that comes from a column, and the dumps that have one.

**Test.** `tests/sql/stored_expression_test.cpp`, and `tests/differential/cases/settings_in_expressions.sql`.

**Cost.** An index whose zone comes from a column serves only sessions in UTC or at a fixed offset. Deletes from a table with such an index are not batched.
An older index that was filled under other settings must be built again.

## The same in users' functions

A function's body binds under its session's settings. With a partial index on one that held `t >= '2020-01-01'`, a delete from New York left
the entry behind, and `count(*)` of the empty table was 1. A helper that was found through `search_path` made deletes fail with `XX001`.

| Option | Verdict |
|---|---|
| Run it under the defaults | Where all sessions are in one other zone, the index would disagree with every query |
| That, and such sessions do not read the index | Right, but a body does not tell whether it needs a setting. Most Java clients would lose every such index |
| A session with other settings runs it twice, and the write is refused if the results differ | Chosen. Each entry is what its writer and the defaults both give. It costs those sessions a second call and a switch of settings for each entry |

Dropping or renaming a helper let another take its name, so that is refused as replacing it was. So is a function that could take over such a call,
by its creation, a rename or a move. Advising `REINDEX` came first, but left wrong answers until then. Refusing the name in every schema would
stop tenants from having a schema each, so a call's own schema and its function's `SET search_path` count.

## Readers, and roles

That left readers. One whose `search_path` found another helper, or whose zone gave a literal another time, got other rows through the index than without it.
Writers had a gap too: `SET search_path = "$user", public` on the function, or a path with a schema that a role may not use, gave each role its own entries, and both runs agreed.

| Option | Verdict |
|---|---|
| Bind a body's names when the function is created | PostgreSQL binds them at each call, and a dump may create the helper later |
| Run an indexed function under one path everywhere | `CREATE INDEX` would change what queries answer |
| Refuse bare names | Schemas that PostgreSQL loads would not load |
| Read the words of the bodies when planning, and pass the index over if one may mean something else here | Chosen (`routine/session_reliance.h`). A session in another zone keeps each index whose bodies have no time literal and compute no zone |

The same reading refuses a write whose names depend on the role. It errs towards a scan: a variable that is named like two schemas' functions counts too.

A `CHECK` stores nothing that could disagree with its table, so its function still runs under the writer's path, as in PostgreSQL.
