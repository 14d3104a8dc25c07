# `SET CONSTRAINTS` and `pg_locks` differ from PostgreSQL in details

**The second is open.** Found by the check of the fixes to SQL, beside PostgreSQL 18.

**How it showed.** `SET CONSTRAINTS` gave `42704` where PostgreSQL gives `3F000` or `42809`. `pg_locks` shows `FOR UPDATE` as `RowExclusiveLock`, and no lock for `ANALYZE`.

**Cause.** The first did not ask whether the schema exists, and sought no domain's constraints. The second lists the locks that Tideline takes, which has fewer modes.

**Fix.** `SET CONSTRAINTS` does both. None was tried for `pg_locks`, which would then name a lock other than the one that others wait for.

**Test.** `tests/differential/cases/changes_under_open_calls.sql`. `tests/known_issues/test_open_small_differences.py` is expected to fail.
