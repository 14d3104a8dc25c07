# `pg_dump --create` omitted a grant

**Found by** an outside check of dumps, on 0.3.0.

**Cause.** `CREATE` on the database is a flag of the role, and `pg_database.datacl` was always NULL.

**Fix.** It lists the roles that have the flag.

**Test.** `test_a_dump_that_creates_the_database_has_its_grants`, in `tests/clients/test_pg_dump.py`.

**Cost.** None.
