# One expression that did not bind shut a node down

**Found by** the outside check of backups and upgrades. 0.3.0 could not load a catalog of 0.2.1 with a `regtype` constant, so no upgraded node took a login. In a mixed shard, a check with a new operator did the same to the old nodes.

**Cause.** 0.2.1 stored such constants by name, and loading resolved only relations. Any failure to bind failed the whole catalog.

**Fix.** Loading resolves types, schemas and roles too. An expression that still does not bind keeps its text: its table can be read and dumped, and refuses writes with `0A000` until the expression is dropped.
A record of the transaction's own must still bind, so no such definition is committed. The one function that 0.3.0 lacks, the planner's `pg_clock_bound`, can no longer be called from SQL.

**Test.** `tests/sql/stored_expression_test.cpp`: `ObjectsThatWereStoredByNameAreFound`, `OneThatDoesNotBindStopsOnlyTheWritersOfItsTable` and `NothingIsStoredThatTheLastReleaseCannotLoad`.

**Cost.** None.
