# A stale check of a deferred key superseded a later write's

**Found by** the second check of SQL before 0.6.0. No release had it.

**How it showed.** A `BEFORE` trigger changed the deferred key of a row that its statement had already updated. The row was committed without a parent.

**Cause.** [An earlier fix](a-deferred-key-was-checked-too-early.md) took a row's last queued check for that of its last write. But a statement's checks are queued after those of the statements inside it. The stale check took the other's place, and passed because the row no longer had its values.

**Fix.** A check supersedes only those of the same row and the same values.

**Test.** `test_a_deferred_key_checks_what_a_trigger_wrote_last` in `tests/cluster/test_statements_inside_others.py`.

**Cost.** The key's values are kept in memory for each superseding check.
