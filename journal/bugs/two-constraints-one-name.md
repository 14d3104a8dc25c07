# After the upgrade from 0.2.1, two constraints shared a name

**Found by** the outside check of schema changes. The dump did not load, and `DROP CONSTRAINT` dropped another column's NOT NULL.

**Cause.** 0.2.1 stored no name for most NOT NULLs. 0.3.0 derived one without looking for those that were taken, and stored it at the next change of the table.

**Fix.** Decoding numbers a derived name that is taken. That also mends the duplicates that 0.3.0 has stored.

**Test.** `StoredExpressionTest.ADerivedNameOfANotNullYieldsToAnyOther`.

**Cost.** None.
