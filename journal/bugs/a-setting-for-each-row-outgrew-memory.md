# A setting for each row outgrew memory

**Found by** the outside check of clients. A row trigger guarded itself with `set_config`. A load of 200,000 rows gave `53200` at 64 MiB, and a subscription's first copy failed for ever.

**Cause.** Each assignment kept the old value for a rollback. Marks were plain positions in that list, so nothing knew which were still in use.

**Fix.** Marks are given back. An assignment keeps the old value only if none is kept since the newest mark. A mark that ends drops what the one before it already has.

**Test.** `test_a_trigger_sets_a_guard_for_each_row`. `test_nested_settings` compares random nestings of savepoints, handlers and `SET` clauses with PostgreSQL.

**Cost.** An assignment searches the settings that have changed since the newest mark.
