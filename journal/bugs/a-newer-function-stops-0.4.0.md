# A newer function keeps 0.4.0 from writing a table

**Open.** Before the upgrade from 0.4.0 is finished, a check, default or index may use a function that is new in 0.5.0, such as `regexp_count`. If 0.4.0 leads again, it refuses writes to that table with `0A000`.

**Cause.** Nothing refuses such a definition while a member lacks the function.

**Test.** `test_0_4_0_writes_a_table_that_was_altered_during_the_upgrade`, which is expected to fail.
