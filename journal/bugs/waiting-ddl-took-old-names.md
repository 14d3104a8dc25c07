# DDL that had waited took the old meaning of labels, types and sequences

**Found by** the tester of the clients. 0.3.0 has it too.

**How it showed.** `ALTER state TYPE text` waited for a transaction that renamed a label, and stored the old name in every row. Behind a domain that was
renamed and made anew, 10.35 became 10. At `REPEATABLE READ`, after two labels had swapped names, an `INSERT` stored the other one.

**Cause.** DDL takes tables and rows from the newest state, but names from its snapshot, which it took before its locks. A writer under an old snapshot compared only its table's record.

**Fix.** Below `REPEATABLE READ`, DDL takes its snapshot again after a relation's lock, if the catalog has changed. At that level, a write or DDL gets `40001` if a label that it
depends on has been renamed. A new label is no conflict.

**Tests.** `tests/differential/test_changed_names.py`.

**Cost.** The `40001` was [replaced later](label-kept-its-old-name.md): every statement now takes the newest labels.
