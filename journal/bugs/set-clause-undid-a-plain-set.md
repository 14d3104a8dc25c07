# A function's `SET` clause undid a plain `SET`

**Found by** the second outside check of clients, as a lead. A `SET` to the session's lasting value gave way to the caller's `SET LOCAL` again.

**Cause.** Whether there had been a plain `SET` was judged by comparing values.

**Fix.** They are counted, and a rollback takes the count back.

**Test.** `tests/differential/cases/changes_under_open_calls.sql`.

**Cost.** None.
