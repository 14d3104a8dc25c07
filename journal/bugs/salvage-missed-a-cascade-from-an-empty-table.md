# Salvage missed a truncation's cascade from an empty table

- **Found by** the outside check of the operator's tools.
- **How it showed.** The named table had no rows at the moment. Another got a new column that refers to it, and `TRUNCATE CASCADE` emptied both. The command said that no row was missing, and exited 0.
- **Cause.** A key that cannot be followed was a doubt only if its parent had lost rows.
- **Fix.** It also is one if the parent's files are gone.
- **Test.** `test_a_truncation_may_cascade_from_a_table_that_had_no_rows`.
- **Cost.** A rewrite of the parent gives the same doubt.
