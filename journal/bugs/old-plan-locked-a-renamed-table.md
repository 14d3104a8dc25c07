# A prepared payment waited for a table that it no longer named

**Found by** the outside check of SQL, on 0.4.0 before its release.

**How it showed.** A table was renamed and made anew. A pooled connection's next insert waited for a job on the renamed one.

**Cause.** A borrowed plan's locks were taken before the plan was tested.

**Fix.** A plan from another version of the catalog is dropped first.

**Test.** `PortalTest.AStatementWaitsForNoTableThatItOnlyUsedToName`.

**Cost.** One more look at the catalog's version for each statement.
