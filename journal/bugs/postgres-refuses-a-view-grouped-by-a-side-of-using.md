# PostgreSQL refuses the dump of a view that groups by the narrower side of `USING`

**Open.** It is the cost of [keeping such views of 0.5.0](old-checks-and-views-were-refused.md). PostgreSQL gives `42803`.

**Cause.** In a view, grouping lets the narrower side stand for the column of `USING`. The dump has the text as it was written.

**Why it stays.** The dump could write `a.id::numeric` for `id`. But only grouping knows where, and it runs while a query is planned. Planning calls immutable functions, so each dump would run the code of a view's author with the dumper's rights.
Rewriting the text at `CREATE VIEW` would not reach the views of 0.5.0. Neither was built.

**Test.** `tests/known_issues/test_open_sql_limits.py`, expected to fail.
