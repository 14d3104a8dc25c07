# `tideline log --table` denied a change of the table's definition, and its former name

**Found by** the tester of the operator's tools. After `DROP COLUMN`, a change of type that rounded every balance, or a `DELETE` that a rename followed, it said that the archive held no such commit.

**Cause.** It matched only writes to the table's own tree, by today's name. DDL writes the catalog's tree.

**Fix.** A commit's summary has the keys of its catalog writes, so the node says whose definition each is. One without a key counts as "perhaps". A commit that frees the name makes the tables that it redefines candidates for all older commits.
Such a commit now counts as large, so that a quick search meets it, and the large commits after the searched range are read first.

**Test.** `test_the_log_finds_changes_of_a_tables_definition_and_a_table_by_its_former_name`.

**Cost.** With `--table` and an upper bound, the command also lists the archive from that bound to its end.

## It still lost track of some names

**Found by** the tester of the operator's tools, and by reading. The command denied a table's commits:

| After | Cause | Fix |
|---|---|---|
| A rename, and then a drop or `TRUNCATE` | Only today's catalog was asked what the table had become | The names that a commit claims succeed those that it frees, through any number of commits |
| A rename of its schema | Only the table's own name was followed | The schema's is followed in the same way |
| A rename past its commit's first 16 changes | The summary had no keys for those | It keeps the keys of the catalog's rows, up to 256 kinds. Before a commit with more, every table is a "perhaps" |
| Nothing, if its schema or name needs quotes | The node quoted them, and the command asks for none | Quotes are ignored on both sides |

**Tests.** `test_the_log_finds_a_table_by_a_name_that_it_has_lost` and `test_the_log_finds_a_table_whose_name_needs_quotes`. Each row failed before.

**Cost.** A long migration's commit record is up to 17 KiB larger. The format is the same.

**0.3.0's log.** 0.3.0 logged nothing of a commit's later changes, and did not flag renames as large. Calling every table a "perhaps" before each commit of 17 rows would list that whole log.
So the search does that only if it has found no certain commit, as after a plain rename. If another table has taken the name, it warns and gives the position. The rest is that release's fault: the name is not in its log's
summaries, and with `--until` or `--min-rows` nothing in a chunk's name shows that such a commit is there.
