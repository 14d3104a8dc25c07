# `REINDEX` was refused while deferred events waited

**Found by** the outside check of clients, as a lead. It gave `55006`, and PostgreSQL allows it.

**Cause.** It shared the check of `ALTER TABLE`.

**Fix.** Waiting events name their rows by keys, which a rebuild keeps, so they no longer bar it. At first they still did inside any trigger. Now only a foreign key's action that is changing the table does, since it holds on to the old trees.

**Test.** `tests/differential/cases/reindex_with_events.sql`.
