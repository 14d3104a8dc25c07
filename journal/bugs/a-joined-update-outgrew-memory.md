# A joined update outgrew memory

**Found by** the outside check of clients. `UPDATE ... FROM` of four million rows under a `BEFORE` trigger gave `53200` at 64 MiB.

**Cause.** The statement tells its own changes from a trigger's by a set of the rows that it has changed, and that could not spill.

**Fix.** Each 200,000 rows go into a sorted file, and files of one size are merged. A `KeyedStore` that may stay in memory was rejected, since its index cannot spill.

**Test.** `test_a_joined_update_knows_all_the_rows_that_it_has_changed`.

**Cost.** Such a statement needs 16 bytes of disk for each row, and more during a merge. A row that the join brings again may read one block of each file.
