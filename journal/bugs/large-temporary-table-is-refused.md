# A role that may write nothing cannot fill a large temporary table

**Found by** the second check of the fixes to SQL. 500,000 integers give `42501`, where PostgreSQL and 0.5.0 succeed. All sessions of that role are then refused for the rest of the minute.

**Cause.** Temporary tables are logged, so such a role has a ration, which a failed statement uses up too.

**Fix.** Only a role that has been granted nothing keeps the ration: the manual says that it may do nothing but log in. A reader has none, as in 0.5.0. To keep readers from writing log, `REVOKE TEMPORARY ON DATABASE` now works as in PostgreSQL. That is what the check that first found those writes had tried.

No rule without that privilege serves both finds. One role's report and another's filling of the log are the same statement under the same rights.

**Test.** `test_only_a_role_with_some_grant_fills_temporary_tables_without_limit` and `test_a_reader_can_be_kept_from_temporary_tables`.

**Cost.** Until that `REVOKE`, a read-only role can write log without a limit. A primary of 0.5.0 ignores it.

**Rejected.** Waiting for the ration: 40 MB would take over two minutes. A field in the role's record: nodes of 0.5.0 would refuse the catalog.
