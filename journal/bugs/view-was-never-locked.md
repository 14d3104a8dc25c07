# A statement took no lock on a view

**Found by** the outside check of SQL on 0.4.0. A payment beside a migration that replaced a view did not wait, and stored the old fee. A transaction that had read a view could lose it.

**Cause.** A plan listed only tables as what must be locked before its snapshot, so DDL's lock on a view met only other DDL.

**Fix.** Views are in that list too, each before what it reads.

**Test.** `test_a_view_is_locked_as_a_table_is`, in `tests/differential/test_waiting_statements.py`.

**Cost.** A weak lock for each view. Changing a view now waits for its readers, as in PostgreSQL.
