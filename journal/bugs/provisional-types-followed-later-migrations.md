# A statement from an old snapshot followed later migrations too

**Found by** reading, after [the fix for unrelated DDL](unrelated-ddl-left-a-statement-provisional.md). No release has it.

**How it showed.** A statement was prepared at `REPEATABLE READ` after its table had gained a column. When its key was later widened, it failed with `0A000`, or refused a binary `int4` with `08P01`.
Its Describe took the snapshot of a later transaction.

**Cause.** Any change of its tables made the types provisional, and they were inferred again from whatever catalog their next use met.

**Fix.** When it is prepared, the types are also inferred from the newest catalog, as PostgreSQL does. Only if they differ is it provisional, and later transactions use just those. This replaced `Prepared::may_differ`.

**Still open.** If the migration changed the result, or types that the client was told, later transactions get `0A000`, on which drivers prepare again. No one description fits both schemas.
Telling the new types at once was rejected: a query would then read `'00:00-05'` differently in two runs within one snapshot.

**Test.** `PortalTest.AStatementUnderAnOldSnapshotGetsTheTypesThatWereNewestWhenItWasPrepared`. For the result's columns, see [old-snapshot-prepared-old-columns.md](old-snapshot-prepared-old-columns.md).

**Cost.** A statement whose parameters are inferred under an outdated snapshot is planned twice.
