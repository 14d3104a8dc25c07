# A second update of a child did not hold its parent

**Found by** `test_concurrent_schedules[cascading triggers]`, within seeds 31000 to 31009. PostgreSQL deadlocked, and Tideline ran both statements.

**Cause.** When a transaction updates a row that it has written before, PostgreSQL checks its foreign keys even if they are unchanged, and so locks the parents. Tideline did that only for a row that had moved or a key that was `NOT VALID`, and never in a batch.
No child could lose its parent by that, since whoever removes a parent finds the child.

**Fix.** Every such update queues the check. A batch hands such a row to the path for single rows. That replaces three special cases.

**Test.** `ForeignKeyTest.ASecondUpdateOfAChildHoldsItsParent`, and those seeds.

**Cost.** One more lookup for each key at such an update, which is not batched. It can wait for a transaction that deletes the parent or holds it `FOR UPDATE`, and so deadlock, as in PostgreSQL.
In one run on a crowded machine, a second update of 1.5 million rows with two keys took 10.4 s, and 3.8 s on 0.5.0. One key was deferred, and added 5.8 s to the commit of two such updates.

**A first decision.** The difference was kept and documented, since it only spared waits. But it ended every long run of the generators, and so hid what else they would find.
