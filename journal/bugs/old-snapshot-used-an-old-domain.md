# An old snapshot used a domain's old default and constraints

**Found by** the search for siblings of [the renamed label](label-kept-its-old-name.md). The code of 0.3.0 is the same.

**How it showed.** At `REPEATABLE READ`, after `ALTER DOMAIN fee SET DEFAULT 2`, an insert stored the old default. A cast to the domain passed a constraint that had been added since.
Columns of the domain were already tested by the newest constraints.

**Cause.** A writer compared only its table's record, which does not hold an inherited default. A cast read the snapshot's catalog.

**Fix.** The writer gets `40001`, as it does when the column's own default has changed. A cast takes its constraints from where labels come from.

Tables, views, sequences and types are still found by the names that they have in the snapshot, which keeps a transaction's reads consistent.

**Tests.** The last two of `tests/differential/test_changed_names.py`.

**Cost.** Changing a domain's default fails the open `REPEATABLE READ` transactions that go on to write its tables.
