# A lock request that lets others pass can deadlock with them (open)

**Found by** the outside check of the fixes. Both cases give a `40P01` that PostgreSQL does not give, and a retry succeeds.

**A writer of the transaction's own rows.** A transaction updates a row and then waits in `LOCK`. A payment that it lets pass takes the table and waits for the row, so the request can never be granted.
A request for one table that stands aside did this before [a statement with several locks gave way](ddl-waited-with-a-lock.md); now that does it too.
Keeping the table would end the deadlock, but stop every payment for as long as the wait lasts, which is the worse bug. A real fix has the payment free the table and begin again.

**A holder that asks for more.** A waiting `LOCK` or DDL keeps the table's lock for long work, which the table's holder may need next.
Taking the table first would let several requests of one mode defeat each other until `55P03`. Giving way only in a deadlock looks right, but the search for cycles assumes that a request which gives way also soon times out.

None of these changes was built.

**Test.** `tests/known_issues/test_open_locks.py`.
