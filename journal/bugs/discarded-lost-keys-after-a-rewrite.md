# Discarded commits had no table or keys after a rewrite

**Found by** the outside check of getting data back.

**How it showed.** After the rollback of a change of type, each later payment was an insert into "a table that no longer exists".

**Cause.** The list is described by today's catalog, which never had the new tree.

**Fix.** The commit that makes such a tree now records its predecessor and the types of its key, and the list carries those with each write. `TRUNCATE` had the same fault.
Pairing the created and dropped trees of a commit would need no new record. But it fails for several tables at once, and would misread a key whose type changed.

**Test.** `tests/cluster/test_unbroken_past.py`.

**Cost.** A few bytes for each rewrite. Rewrites that 0.5.0 made stay unnamed.
