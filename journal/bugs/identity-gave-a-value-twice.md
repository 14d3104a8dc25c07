# An identity gave a value twice after a rolled-back `SET GENERATED`

**Found by** the tester of clients, as a lead. A transaction ran `ALTER COLUMN ... SET GENERATED BY DEFAULT`, inserted a row and rolled back. The next insert got that row's value, which PostgreSQL skips.

**Cause.** The change passed its empty list of sequence options on, and an empty list means a change of type there. So the sequence was renewed, and a renewed sequence goes back with its transaction.

**Fix.** The sequence is left alone unless an option names it. Options such as `RESTART` still go back with a rollback, as in PostgreSQL.

**Test.** `tests/differential/cases/identity_after_rollback.sql`.

**Cost.** None.
