# `SET CONSTRAINTS` took a namesake, and a held cursor came before deferred triggers

**Found by** the outside check of clients. A name deferred a key in a later schema too, and gave `42704` if a temporary table hid its own. A cursor `WITH HOLD` missed what a deferred trigger wrote.

**Cause.** The name was sought in every visible table, not in the first schema that has it. The commit filled its cursors first.

**Fix.** Both follow PostgreSQL. What a cursor's functions defer still runs afterwards.

**Test.** `tests/differential/cases/changes_under_open_calls.sql`.

**Cost.** None.
