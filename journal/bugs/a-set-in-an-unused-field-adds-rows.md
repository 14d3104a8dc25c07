# A set-returning call in an unused field adds rows

**Open.** Found by the check of [the fix for repeated effects](two-expressions-repeated-their-effects.md), beside PostgreSQL 18.

**How it shows.** `SELECT ((ROW(ROW(1, generate_series(1, 3)), 2)::posting).debit).n` gives three rows. PostgreSQL gives one. A plain `(ROW(1, generate_series(1, 3))).f1` is right.

**Cause,** by reading. PostgreSQL takes the field out of the row first, so the call is gone. Here set-returning calls are taken out of the targets before those are folded.

**No fix was tried.** `test_a_set_in_an_unused_field_adds_no_rows` is expected to fail.
