# After ADD COLUMN, drivers failed every read until they reconnected

**Found by** the outside check of clients, on 0.3.0, with JDBC, asyncpg and Active Record.

**Cause.** They prepare a statement again only if "cached plan must not change result type" names the routine `RevalidateCachedQuery`. No error had that field.

**Fix.** This one has it (`ResultChanged`).

**Test.** `tests/clients/test_migrations_under_drivers.py`, `PortalTest.AChangedResultIsAnErrorThatDriversKnow`.

**Cost.** None.
