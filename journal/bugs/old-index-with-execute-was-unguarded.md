# What `EXECUTE` named in an old index could change

**Found by** the check of the fixes to SQL. Replacing a function that the statement called made the index miss rows.

**Cause.** The guards go by the words of a body, and a built statement has none. New such indexes were refused, but those of 0.5.0 remained.

**Fix.** Such a function counts as naming every type and every immutable function.

**Test.** `tests/cluster/test_upgraded_definitions.py`.

**Cost.** None of them can be changed until the index is dropped.
