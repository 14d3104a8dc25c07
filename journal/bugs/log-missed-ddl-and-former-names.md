# `tideline log --table` denied a change of the table's definition, and its former name

**Found by** the tester of the operator's tools. After `DROP COLUMN`, a change of type that rounded every balance, or a `DELETE` that a rename followed, it said that the archive held no such commit.

**Cause.** It matched only writes to the table's own tree, by today's name. DDL writes the catalog's tree.

**Fix.** A commit's summary has the keys of its catalog writes, so the node says whose definition each is. One without a key counts as "perhaps". A commit that frees the name makes the tables that it redefines candidates for all older commits.
Such a commit now counts as large, so that a quick search meets it, and the large commits after the searched range are read first.

**Test.** `test_the_log_finds_changes_of_a_tables_definition_and_a_table_by_its_former_name`.

**Cost.** With `--table` and an upper bound, the command also lists the archive from that bound to its end.

**Limits.** A summary has only 16 keys, so a later rename in the same commit is not followed. That commit is listed, unless `--min-rows` leaves it out. 0.3.0 did not flag renames as large. `test_the_log_follows_a_late_rename` is expected to fail.
