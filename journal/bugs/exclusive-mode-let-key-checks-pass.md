# EXCLUSIVE mode did not keep a key's check out

**Found by** the outside check of queries, on 0.3.0: a child was inserted while its parent's table was locked in that mode.

**Cause.** The check locks a row, but took only the lock of a plain reader.

**Fix.** `ROW SHARE` and `EXCLUSIVE` are now modes of the table's own lock, and the check takes the first.

**A failed attempt.** At first the check took a second lock, which `LOCK` in `EXCLUSIVE` mode kept while it waited for the table. The outside check of the fixes showed that a payment which had
updated the parent then got a false `40P01`, and that all children waited behind a long writer. Two locks have a wrong order for some payment, whichever comes first.

**Test.** `test_exclusive_mode_keeps_the_check_of_a_key_out` and `test_a_writer_of_a_parent_adds_a_child_ahead_of_a_waiting_exclusive_lock`, in `tests/differential/test_waiting_statements.py`.

**Cost.** None.
