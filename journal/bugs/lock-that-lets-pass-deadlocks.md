# A lock request that lets others pass could deadlock with them

**Found by** the outside check of the fixes. Both cases gave a `40P01` that PostgreSQL does not give, and a retry succeeded.

## A holder that asks for more: fixed

**Cause.** A table has several locks. A waiting `LOCK` or DDL kept the one for long work, which the table's holder could need next.

**Fix.** Each wait of such a statement gives way in a deadlock: the statement is undone, and waits for that one lock with nothing else in hand. Only a cycle through that wait is `40P01`.
The search for cycles had left a cycle to any request that gives way, which was safe only while those timed out. It now ranks victims, so two of them do not wait for each other.
Taking the table first was weighed: several requests of one mode would defeat each other until `55P03`.

**Test.** `tests/differential/test_lock_order.py`, the schedules with further locks, and `LocksTest.TwoRequestsThatCanGiveWay...`.

**Cost.** The holder passes after its first search, at 20 ms. That wakes the better victim, whose own next search could be a second away, and so past a short `lock_timeout`.

## A writer of the transaction's own rows: the payment is spared, the rest is open

A transaction updates a row and then waits in `LOCK`. A payment that it lets pass takes the table and waits for the row, so the request can never be granted.

**Fix.** A request for a strong table lock is the victim of any cycle that it is in, so the payment commits. `ImpatientLocksTest.APaymentThatALockHasLetPassIsNotItsVictim`.

**Why the request still fails.** Nobody knows, when a payment passes, which rows its later statements will need. Once it has had an answer from the table, it must keep the table, and one of the two must fail.
Only letting nobody pass avoids that, as PostgreSQL does. It would stop every payment for as long as an audit lasts, and break the promise of 250 ms.
A payment could begin its statement again if that is its first on the table, but a transfer's second `UPDATE` could not. That was not built.

**Test.** `tests/known_issues/test_open_locks.py`, expected to fail.
