# `FETCH` could not be prepared before its cursor

**Found by** the outside check of clients. It stayed among the leads.

**How it showed.** `Parse` of `FETCH` or `EXECUTE` failed unless the cursor or statement existed. PostgreSQL takes it.

**Cause.** `Parse` works out the result's columns.

**Fix.** Such a statement has no columns until its `Bind`, which already described it anew.

**Test.** `PortalTest.FetchAndExecuteNeedWhatTheyNameOnlyOnceTheyAreBound`.

**Cost.** None.
