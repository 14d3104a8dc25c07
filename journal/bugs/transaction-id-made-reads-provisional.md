# A read-only transaction showed an unsaved payment

**Found by** the outside check of clients and guards.

**How it showed.** Under `tideline.confirm = 'commit'`, after `pg_current_xact_id()`, a read did not wait for a commit to be saved.

**Cause.** Claiming an id logs a record, and the gate took any record for a write.

**Fix.** The gate asks `has_written_data`, which leaves that record out.

**Test.** The last part of the test of provisional answers in `tests/sql/session_test.cpp`.

**Cost.** None.
