# A rewrite at REPEATABLE READ lost its snapshot, and then an update

**Found by** the outside check of clients. A transaction read a balance, another added to it, and the first added or dropped a primary key. It then saw the new balance, and could overwrite it without `40001`.

**Cause.** A rewrite must copy the newest rows. The copies have no versions, so an older snapshot sees them and conflicts with none.

**Fix.** At `REPEATABLE READ` a rewrite compares the old table under both snapshots. If they differ, any later statement of the transaction on that table gets `40001`.
Failing the rewrite itself was weighed. A statement's snapshot precedes its lock, so a lone `ALTER TABLE` would never finish on a busy table where that level is the default.
It covers every rewrite. PostgreSQL has the same anomaly where it rewrites, as for a change of type, so there we are stricter.

**Test.** `tests/differential/test_rewrites_under_old_snapshots.py`.

**Cost.** At that level a rewrite reads the old table up to two more times.
