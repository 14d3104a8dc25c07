# A statement that waited for a migration kept the old types

**Found by** the outside check of clients, on 0.3.0.

**How it showed.** An `INSERT` arrived while `ALTER COLUMN ... TYPE` held its table. From then on that connection read its parameters as the old type:
times were stored five hours off, and `16777217.25` as `16777200`. A one-shot `SELECT *` beside `ADD COLUMN` failed with `0A000`.

**Cause.** Parse inferred types and columns from the catalog of the moment, and only Execute took locks. On 0.3.0 the statement was then kept for its text. Sharing statements by
catalog had narrowed that to the statement that waited, and to any that a driver had prepared meanwhile.

**Fix.** Parse and `PREPARE` lock the statement's tables, and describe it again if the catalog has changed by then (`Prepared::lock_as_described`). So does a Parse that finds its text shared.
Under an old `REPEATABLE READ` snapshot, preparing a write to a table that has changed gives `40001`; for reads, see [the remainder](old-snapshot-prepared-old-types.md). Time spent waiting
in Parse and Bind counts towards `statement_timeout`, and the statement shows in `pg_stat_activity`.

A standby's replay heeds no lock. There, Bind parses the statement again if the catalog has changed since its Parse and the client was told nothing of it.

A statement that was prepared before the migration keeps its parameters' types, as in PostgreSQL.

**Test.** `PortalTest.AStatementThatWaitedForAMigrationHasTheNewTypes` and those after it; `test_a_standby_that_replays_a_migration_between_parse_and_bind_uses_the_new_table`.

**Cost.** One more snapshot for each Parse. A client that prepares and sends no Sync, as asyncpg's `prepare` does, now holds DDL up, as it does in PostgreSQL.
