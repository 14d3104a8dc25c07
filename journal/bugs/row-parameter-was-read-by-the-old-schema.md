# A composite parameter was read by the schema from before a migration

**Found by** the outside check of clients and guards.

**How it showed.** After a column had moved, a prepared `INSERT` stored the payer as the payee. A new label was refused.

**Cause.** `is_read_by_catalog` left out row types, so no snapshot was taken, and the catalog was that of the session's last query. Arrays of
`regclass` and its kin were left out too.

**Fix.** It covers every type of a user, and those arrays.

**Test.** `FreshAnswerTest.ARowParameterIsReadByThePresentSchema`.

**Cost.** None.
