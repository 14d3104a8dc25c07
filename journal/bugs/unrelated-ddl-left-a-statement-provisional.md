# Unrelated DDL made a statement change its parameters' types at a later migration

**Found by** the outside check of [the fix for old snapshots](old-snapshot-prepared-old-types.md), which caused it. No release has it.

**How it showed.** A statement was prepared at `REPEATABLE READ` after `CREATE TABLE unrelated ()`. When its key was later widened, it failed with `0A000` at every run,
or refused a binary `int4` with `08P01`. Its Describe also took a snapshot, so `SET TRANSACTION` got `25001`.

**Cause.** Any newer catalog made the inferred types provisional.

**Fix.** They are provisional only if one of the statement's tables or views has changed or has a new namesake, or the names of schemas and types have changed (`Prepared::may_differ`).
A `DECLARE` with parameters still counts any newer catalog. A statement that is provisional still infers under the catalog of its next use, and its Describe takes a snapshot.

**Test.** `tests/differential/test_statements_under_old_snapshots.py`.

**Cost.** A pass over the catalog's names for each relation, only when preparing under an outdated snapshot.
