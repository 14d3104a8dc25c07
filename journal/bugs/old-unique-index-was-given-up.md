# One row made the upgrade give up a unique index

**Found by** the second check of the fixes to SQL. After an upgrade from 0.5.0, the table took duplicates of any key, with only a warning in the log.

**Cause.** A rebuild that failed for any reason but a collision left the index unwritten. One row with a malformed pattern was enough, or one for which a handler had caught a refusal.

**Fix.** A unique index gets the entries of all rows that can have one, and writers keep it in step. It is still invalid, so no query reads it.

**Test.** `test_a_unique_index_still_holds_if_one_row_can_have_no_entry`.

**Cost.** A new row for which the expression fails is refused until the index is dropped.
