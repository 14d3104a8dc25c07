# EXCLUSIVE mode did not keep a key's check out

**Found by** the outside check of queries, on 0.3.0: a child was inserted while its parent's table was locked in that mode.

**Cause.** The check locks a row, but took only the lock of a plain reader.

**Fix.** It takes the lock of `ROW SHARE` mode too.

**Test.** `test_exclusive_mode_keeps_the_check_of_a_key_out`, in `tests/differential/test_waiting_statements.py`.

**Cost.** One more weak lock, which is a note in the session.
