# A write that failed had returned rows

**Found by** `test_portals_step_by_step` at seed 31000. `INSERT ... RETURNING` sent its rows and then `23503`. PostgreSQL sends only the error.

**Cause.** A write ran to its end first only if the client had limited the rows. Otherwise each row went out as it was written, before the checks at the statement's end.

**Fix.** Every write runs to its end before its first row is sent.

**Test.** `test_a_write_that_fails_returns_no_row`.

**Cost.** Returned rows are copied once more, and many of them spill to disk. This was not measured.
