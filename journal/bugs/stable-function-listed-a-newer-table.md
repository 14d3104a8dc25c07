# In a stable function, system views listed a table that was newer than its statement

**Found by** the check of [an earlier fix](stable-function-misses-a-new-table.md), which caused it. `SELECT is_listed(make())` found the new table in `pg_class`. PostgreSQL does not.

**Cause.** After its transaction's own DDL, a stable function binds names with the newest definitions. System views were computed from the same catalog.

**Fix.** The frame keeps the snapshot's catalog too, which it had loaded anyway, and system views list that. Functions such as `to_regclass` use the newest, as in PostgreSQL.

**Test.** `NewerDefinitionTest.SystemViewsListWhatTheSnapshotHas`.

**Cost.** The second catalog stays in memory until the transaction ends, and counts against `query_memory`.
