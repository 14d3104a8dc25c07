# Temporary tables

## The problem

Migrations and most of SQLAlchemy's failing tests need temporary tables. They must be private, and gone after their session, a crash or a failover.

## Options

Neither of the first two was built or timed.

| Option | For | Against |
|---|---|---|
| Unlogged pages and a private catalog | No log; other sessions keep their plans | A second storage engine: every page here is logged, and standbys and backups rely on that |
| Logged rows, and a catalog laid over the shared one | Others keep their plans | Savepoints, dependencies and the freeing of trees after a crash all need a second form |
| **An ordinary schema for each session** | All DDL, rollback and recovery exist already | Rows are logged, and each `CREATE` or `DROP` outdates all plans |

Temporary tables are not on a payment's path, so the last was chosen. If an application makes one for each request, the second is the next step.

## Details

- `ON COMMIT DELETE ROWS` erases rows. Truncating would change the catalog at each commit.
- The schema is named by an oid, not by a session's number, which a new primary gives again.
- One sweeper drops the schemas of ended sessions and of earlier primaries, so a closing session waits for nothing.
- `CREATE TABLE AS` starts its query before it makes the table. As `CREATE` and then `INSERT`, `CREATE TEMP TABLE t AS SELECT * FROM t` would read the new, empty table.
- `UNLOGGED` only keeps a table out of publications.
