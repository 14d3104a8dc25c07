# `SET CONSTRAINTS` and `pg_locks` differ from PostgreSQL in details

**Open.** Found by the check of the fixes to SQL, beside PostgreSQL 18.

**How it showed.** `SET CONSTRAINTS` gives `42704` where PostgreSQL gives `3F000` or `42809`. `pg_locks` shows `FOR UPDATE` as `RowExclusiveLock`, and no lock for `ANALYZE`.

**Cause.** The first has one error for every name that it cannot defer. The second lists the locks that Tideline takes, which has fewer modes.

**Fix.** None was tried.

**Test.** `tests/known_issues/test_open_small_differences.py`.
