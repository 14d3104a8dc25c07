# An aggregate with a small state spilled all its input

**Found by** the second check of the fixes to SQL. Three groups with a `bigint` state wrote 505 MiB of temporary files, where 0.5.0 wrote none.

**Cause.** Every aggregate of a user's was taken to grow with its rows, and so had them sorted.

**Fix.** A state of fixed length is hashed again.

**Test.** `test_a_state_that_cannot_grow_takes_its_rows_without_a_sort`.

**Cost.** A `numeric` or `text` state can grow, so it still sorts.
