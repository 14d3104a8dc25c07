# Which catalog a statement sees

**Problem.** Index entries are versioned like rows, so a snapshot older than an index sees none of them, and one
older than a TRUNCATE needs the old tree. On a standby no lock can keep DDL away from a running query.

These options were reasoned about, not measured.

| Option | Consequence |
|---|---|
| The newest catalog, as in PostgreSQL | Needs a rule for when each index becomes usable. An old snapshot finds a truncated or rewritten table empty. Standbys must replay locks and cancel queries |
| The catalog of the statement's snapshot | Always agrees with the rows, with no locks. A writer under an old snapshot could miss a new index |

We took the second. The writer's case is closed by comparing the table's definition with the newest one, and
failing with 40001, which REPEATABLE READ clients already retry. The visible difference is that such a
transaction does not find a table created after it began, where PostgreSQL finds it empty.

A catalog is one immutable object for each committed version, so checking a cached plan is comparing a pointer.
Any DDL therefore replans every statement, at a few microseconds each. Unchanged tables are shared between versions.
