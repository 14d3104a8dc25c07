# A failover between the parts of a first copy stopped it

- **Found by** reading: 0.5.0 listed it as a limit.
- **How it showed.** The subscription stopped with "has only a part of its first copy" until somebody emptied the table.
- **Cause.** Four transactions write a large table. The next try could not tell their rows from a user's, so it deleted none.
- **Fix.** The mark of an unfinished copy names those transactions. The next try locks the table, and deletes its rows if they wrote every one. Otherwise it stops as before.
  Counting the rows was rejected, since a user may have replaced one. One transaction for all parts would leave one writer for the largest table.
- **Test.** `test_a_first_copy_goes_on_after_some_parts_were_committed`. The older test of the stop now gives the table a row of its own, which must stay.
- **Cost.** A scan and a `DELETE` after such a failover. The shard's own consumers get those deletions.
- **Still open.** Beside rows that others wrote, it stops as before. `test_a_first_copy_goes_on_beside_rows_of_others` is expected to fail.
