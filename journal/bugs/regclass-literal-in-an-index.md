# A table that an index's function named in a literal could be replaced

**Found by** the check of the fixes to SQL. The index then missed rows.

**Cause.** The guards skipped strings.

**Fix.** In a body that has `regclass` or `regtype`, each string counts as a name. A new index may not use the other such types.

**Test.** `StoredCallTest.ATableThatAnIndexNamesInALiteralStays`.

**Cost.** That table cannot be dropped or renamed before the index is.
