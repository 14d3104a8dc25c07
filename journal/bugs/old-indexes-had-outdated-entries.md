# Corrected expressions left the indexes of 0.5.0 out of date

**Found by** the check of the fixes to SQL. After the upgrade, an index over `{06}`, `E'\v'` or a record's scale missed rows and admitted duplicates. One whose function had caught a refusal stopped all writes.

**Cause.** The fixes changed the results of immutable expressions, and left `REINDEX` to the operator.

**Fix.** Such an index is in doubt until the primary has checked or rebuilt it. [The design](../old-indexes-in-doubt.md) has the options.

**Test.** `tests/cluster/test_upgraded_definitions.py`.

**Cost.** Queries do without the index until then, on upgraded standbys too. A rebuild holds up the table's writers. An index that cannot be built any more is left invalid.
