# A large UPDATE drew twice from a sequence

**Found by** the tester of the clients. 0.3.0 has it too.

**How it showed.** `UPDATE receipts SET number = nextval('numbers')` over 20 rows stored 1..11, 21, 13..20 if row 12 was large, or locked for a moment.
A `DELETE` whose condition locked other rows of its table did not see which of them it had deleted.

**Cause.** After eight rows a write turns to batches. A batch evaluates all its rows before it writes any, and a row that it hands back is evaluated again.

**Fix.** An `UPDATE` or `DELETE` that has a volatile expression, a volatile default in `SET`, or a locking subquery writes row by row.

**Test.** The writes to `receipts` in `tests/differential/cases/order_of_effects.sql`.

**Cost.** Those statements lose the speed of batches, also where the function is a harmless one such as `random()`. It was not measured.
