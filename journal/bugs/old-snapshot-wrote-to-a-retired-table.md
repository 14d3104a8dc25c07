# An old snapshot wrote to a table that a swap of schemas had retired

**Found by** the tester of [the fix for sequences](old-snapshot-drew-from-a-replaced-sequence.md).

**How it showed.** A migration locked a table, copied it to another schema, and swapped the two schemas' names. A `REPEATABLE READ` payment that waited for it committed into the retired table.
The same happened when the copy came earlier on the `search_path`. 0.3.0 does both.

**Cause.** A writer compared only the table's own record with the newest, and neither migration changes that.

**Fix.** Tables and sequences share one test: `40001` if the schema has been renamed, or the name now means another relation. It is left out of key checks, which go by no name, and of DDL,
which takes the newest names and could trip over a table that it has just made.

**Test.** `test_an_old_snapshot_writes_to_no_table_that_was_replaced` in `tests/differential/test_changed_names.py`.

**Cost.** A retry for `REPEATABLE READ` writers beside any rename of their schema.
