# A binary row named a domain's base type

**Found by** the outside check of drivers. asyncpg raised an error after the statement had committed.

**Cause.** It compares each field's oid with `pg_attribute`, which has the domain's.

**Fix.** The output takes the domains from the row's type.

**Test.** `tests/clients/test_binary_rows.py`.

**Cost.** A look at the catalog for each such value.
