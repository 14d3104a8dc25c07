# A prepared statement gave new columns under their old names

**Found by** the outside checks of clients and of histories, on 0.3.0.

**How it showed.** After a migration that kept the count and types of a table's columns, psycopg read a balance of 5,000 for one of 20.

**Cause.** A new plan was compared with the description by types alone.

**Fix.** Names are compared too, at Bind and at Describe. `FETCH` and `EXECUTE`, whose name may pass to another cursor or statement after Bind, get the same test.

**Test.** `PortalTest.AChangedResultIsAnErrorThatDriversKnow`, `PortalTest.ABoundFetchOrExecuteGivesTheColumnsThatItWasDescribedWith`.

**Cost.** Such a statement fails with `0A000`, as in PostgreSQL.
