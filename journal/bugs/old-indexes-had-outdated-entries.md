# Corrected expressions left the indexes of 0.5.0 out of date

**Found by** the check of the fixes to SQL. After the upgrade, an index over `{06}`, `E'\v'` or a record's scale missed rows and admitted duplicates. One whose function had caught a refusal stopped all writes.

**Cause.** The fixes changed the results of immutable expressions, and left `REINDEX` to the operator.

**Fix.** Such an index is in doubt until the primary has checked or rebuilt it. [The design](../old-indexes-in-doubt.md) has the options.

**Test.** `tests/cluster/test_upgraded_definitions.py`.

**Cost.** Queries do without the index until then, on upgraded standbys too. A rebuild holds up the table's writers. An index that cannot be built any more is left invalid.

**Two signs were missing.** A function whose pattern is no literal, or that compares a row that it builds, stayed in use until its check had found a wrong entry. Both now count as a changed meaning (`IndexDoubtTest.*`). So more indexes are rebuilt that did not need it, such as one with `substring(x, n)`.

**0.5.0 could lead again** and write old entries under the mark, also into an index that 0.6.0 had created. It now cannot parse such an index, so it neither reads it nor writes its table, even where the doubt was needless. The test is `test_a_corrected_index_stays_right_if_the_last_release_leads_again`.
