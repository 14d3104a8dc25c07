# `CREATE OR REPLACE VIEW` failed behind a `DROP VIEW`

**Found by** the tester of the clients: `42P01`, where PostgreSQL makes the view anew.

**Cause.** It chose between creating and replacing before it waited for the lock.

**Fix.** It chooses after the wait.

**Test.** `ViewTest.IsMadeAnewIfItIsDroppedWhileItsReplacementWaits`.

**Cost.** None.
