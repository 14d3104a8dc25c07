# `ROLLBACK TO` undid more `SET CONSTRAINTS` than PostgreSQL does

**Found by** the trigger generator, at seeds 209 and 216. A check or trigger ran at another time than in PostgreSQL.

**Cause.** Each savepoint kept a copy of the choices. PostgreSQL takes its copy at a savepoint's first `SET CONSTRAINTS`, and throws it away
on `RELEASE`. So a choice that was made in a released savepoint, or in a block with `EXCEPTION`, outlasts the rollback of an outer one.

| Option | Verdict |
|---|---|
| Keep ours, and list the difference | Tidier, but a program would get its error from another statement than it was written for |
| Take and drop the copies when PostgreSQL does | Chosen |

**No check is skipped.** A rollback makes due again what has run since its savepoint, so a key can now be immediate while its checks wait. The commit runs all
that wait, whatever the choices. Any `SET CONSTRAINTS ... IMMEDIATE` runs all that are immediate by then, also those that it does not name.

**Test.** `tests/differential/cases/constraints_in_savepoints.sql`.
