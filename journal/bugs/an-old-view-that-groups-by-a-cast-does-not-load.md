# A view of 0.4.0 that groups by a domain's cast does not load

**Open.** It shows `amount` and groups by `amount::bigint`. It still answers, but its dump gives `42803`.

**Cause.** 0.4.0 took a domain's value and its cast for one key. PostgreSQL does not, so `CREATE VIEW` now refuses that too.

**Fix.** None was tried. As for [a view on `USING`](postgres-refuses-a-view-grouped-by-a-side-of-using.md), the dump would have to plan the view.

**Test.** `tests/known_issues/test_open_dumps.py`, expected to fail.
