# A statement took no lock on a view

**Found by** the outside check of SQL, on 0.4.0 before its release. 0.3.0 has the same code.

**How it showed.** A migration replaced a view of fees and corrected the charges. A payment that came meanwhile did not wait, and stored the old fee. An open transaction that had read a view
could also lose it to `DROP VIEW`.

**Cause.** A plan listed only its tables for locking.

**Fix.** It has one list of locks, its views first, which Parse, Bind and Execute all take.

**Test.** `PortalTest.AStatementLocksTheViewsThatItReads`.

**Cost.** DDL on a view now waits for its readers, as in PostgreSQL.
