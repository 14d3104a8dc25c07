# `SET CONSTRAINTS` outlasted a change of type

**Found by** the second outside check of clients, as a lead. The key stayed deferred. PostgreSQL makes it anew, and so forgets the choice.

**Cause.** A key got a new oid only if its turn among others changed.

**Fix.** It also gets one if the transaction has named it. The keys of partitioned tables keep their oids, so the choices go by an alias for them, which a rollback takes back. Just erasing the choice would have lost it at `ROLLBACK TO`.

**Test.** `tests/differential/cases/changes_under_open_calls.sql`.

**Cost.** Such a change holds up the parent's writers too.
