# A role that may write nothing cannot fill a large temporary table

**Found by** the second check of the fixes to SQL. 500,000 integers give `42501`, where PostgreSQL and 0.5.0 succeed. All sessions of that role are then refused for the rest of the minute.

**Cause.** Temporary tables are logged, so such a role has a ration, which a failed statement uses up too.

**Fix.** Open. Without the ration any role can fill the disks and the archive, which is worse.

**Test.** `test_a_role_without_grants_fills_a_large_temporary_table`, an expected failure.

**Cost.** Such a role needs `CREATE` on some schema.
