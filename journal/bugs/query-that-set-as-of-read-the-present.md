# A query that set tideline.as_of read the present

**Found by** the outside check of the history window.

**How it showed.** `SELECT set_config('tideline.as_of', ...), (SELECT count(*) FROM t)` counted today's rows.

**Cause.** The setting was compared only when a snapshot was taken, and the statement had one already.

**Fix.** A query that reads tables compares it before it gives a row, and fails with `25001`. A check in `set_config` would have missed a function that sets it.

**Test.** `AsOfTest.AStatementThatChoosesTheMomentCannotReadTables`.

**Cost.** One comparison of lengths for each row.
