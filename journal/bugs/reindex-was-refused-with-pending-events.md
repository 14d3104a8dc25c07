# `REINDEX` was refused while deferred events waited

**Found by** the outside check of clients, as a lead. It gave `55006`, and PostgreSQL allows it.

**Cause.** It shared the check of `ALTER TABLE`.

**Fix.** Waiting events name their rows by keys, which a rebuild keeps, so they no longer bar it. Inside a trigger they still do, since a running action holds on to the old trees.

**Test.** `tests/differential/cases/reindex_with_events.sql`.
