# The words of an old index did not show that its results had changed

**Found by** the second check of the fixes to SQL. After an upgrade from 0.5.0, a unique index took a duplicate, and `DELETE` gave `XX001`. A pattern such as `{02}` came through a parameter or `ANY`, or a function compared a row with `ROW(...)`. A partial index also passed its check with entries to spare.

**Cause.** Doubt went by a list of signs, which cannot be complete. The check looked only for missing entries.

**Fix.** The primary checks every old index that calls a function, and counts its entries. One without a sign stays in use meanwhile, since doing without them all would turn lookups into scans. A pattern from `ANY` is a sign.

**Test.** `test_an_index_that_hides_its_corrected_expression_is_rebuilt` and `test_a_partial_index_loses_the_rows_that_no_longer_belong`.

**Cost.** One pass over each such table, during which its DDL waits. An index without a sign that is wrong stays so until its rebuild.
