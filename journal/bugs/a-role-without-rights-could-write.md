# A role without rights could write, and finish an upgrade

**Found by** the outside checks of tables, operations and guards. A read-only role wrote 28 MB of log into a temporary table. A denied `CREATE PUBLICATION` ended the way back to 0.4.0. An inserter burned an identity's numbers, a parent's owner altered another's partition, and `ALTER TABLE` created in a schema without `CREATE`.

**Cause.** Temporary objects needed no right, though here they are logged and archived. The upgrade was finished before rights were tested. `nextval` could not tell a column's default from a call. DDL tested only the table that it named.

**Fix.** A temporary object needs some right to write or to create, and so does whatever finishes an upgrade. Rights are tested first. An identity's default draws by a function of its own. DDL tests the partitions and the schema, as PostgreSQL does.

**Test.** `tests/differential/test_rights.py`, and `ReleaseGateTest.AStatementThatIsDeniedDoesNotFinishTheUpgrade`.

**Cost.** A read-only role that uses temporary tables now needs `CREATE` on some schema.

**Rejected.** A `TEMPORARY` privilege. Granted to all at first, it would leave the default unsafe. Otherwise it would stop every program that uses such tables, and could not be granted until the last node of 0.5.0 had gone.
