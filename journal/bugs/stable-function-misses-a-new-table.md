# A stable function misses a table that its statement has made

**Found by** the second check of the fixes to SQL. It gets `42P01`, or NULL from `to_regclass`, as in 0.5.0. PostgreSQL finds the table, without its rows.

**Cause.** A stable function has its caller's snapshot, and the catalog goes with the snapshot.

**Fix.** After its transaction's own DDL, it gets the newest definitions with its caller's snapshot, as in PostgreSQL. Rows that were loaded into a tree have no versions, so they would show through that snapshot. It therefore reads no index that was built since, and refuses a table that was rewritten since, which PostgreSQL shows as empty.

**Test.** `NewerDefinitionTest.*`.

**Cost.** Two loads of the catalog, where there was one. A rewritten table gives `0A000`, or `40001` if another session may have made its tree.

**Rejected.** Adding only the new objects to the old catalog: they may refer to columns and indexes that it lacks. Reading no index at all: each lookup would scan its table after any DDL.

**Later.** That fix made [system views list the newer tables](stable-function-listed-a-newer-table.md).
