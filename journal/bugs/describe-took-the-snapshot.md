# Describe took the transaction's snapshot

**Found by** the outside check of [the fix of changed results](prepared-columns-mislabelled.md), which had caused it. No release had it.

**How it showed.** After a Describe, `SET TRANSACTION ISOLATION LEVEL` failed with `25001`. At `REPEATABLE READ`, a query under a later `LOCK` missed a commit from before the lock.

**Cause.** Describe tested its statement against a statement's snapshot, which counts as the first query.

**Fix.** It no longer counts as one. Where it would fix the snapshot of `REPEATABLE READ`, the test is left to Bind.

**Test.** `PortalTest.DescribingAStatementIsNoQuery`.

**Cost.** None.
