# `pg_locks` left out tables and waits for rows

**Found by** a reading of the manual. A query for the holders of a table found none.

**Cause.** The view listed only advisory locks.

**Fix.** It lists each session's table locks in PostgreSQL's modes. As there, a row's lock shows only as a wait of the type `transactionid`.

**Test.** `ListedLocksTest.*`.

**Cost.** Reading it holds the mutex of all waits while it copies the locks. It shows the locks that are taken here, so none on indexes.
