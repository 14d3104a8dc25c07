# A half-built index made a row impossible to correct

**Found by** the outside check of schema changes, on 0.3.0, after a primary died during `CREATE INDEX CONCURRENTLY`.

**Cause.** A writer computes the old row's entry in order to retract it. For an older row that may fail, or give a key that is too long.

**Fix.** Under an unfinished index, such a row counts as having no entry, which is so. Only errors that follow from the values count; a cancel does not.

**Test.** `StoredExpressionTest.ARowThatAnUnfinishedIndexCannotHoldMayBeCorrected`.

**Cost.** None.
