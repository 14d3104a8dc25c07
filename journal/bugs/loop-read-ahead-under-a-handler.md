# A procedure's loop read ahead under a handler

**Found by** the second outside check of clients. A settlement over `FOR UPDATE` paid three times where PostgreSQL pays once.

**Cause.** Reading row by row went by whether the block may commit. PostgreSQL goes by the whole call. A cap of 1 MiB on a batch did the reverse.

**Fix.** It goes by the call, and the cap holds only for queries without effects.

**Test.** `tests/differential/cases/loops_reading_ahead.sql`.

**Cost.** Such a loop may hold fifty large rows.
