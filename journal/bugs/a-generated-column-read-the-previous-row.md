# A generated column was filled from the previous row

**Found by** the outside check of tables and indexes. `ALTER TABLE t ADD g ... GENERATED ALWAYS AS (x) STORED, ADD x ...` stored the `x` of the row before. With a value of 12 MB the primary died.

**Cause.** The expression is bound once all columns are there, as `CREATE TABLE` needs. But `rewrite_rows` computes columns in order, so `x` still pointed into the last row's freed memory.

**Fix.** In an existing table, a generated column may read only earlier columns. A later one gives `42703`, as in PostgreSQL.

**Test.** `StoredMeaningTest.AGeneratedColumnCannotReadOneThatIsAddedAfterIt`.

**Cost.** None.
