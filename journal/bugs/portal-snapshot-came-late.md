# A portal took its snapshot at its first Execute

**Found by** the outside checks of clients and of queries, on 0.3.0.

**How it showed.** An asyncpg cursor on the pending payments was empty if they were marked before its first fetch.

**Cause.** Bind only stored the parameters.

**Fix.** Bind locks and plans, and a query keeps the snapshot of that moment. A write takes another when it starts, as in PostgreSQL. A bound query, named or not, also keeps
its own session's DDL off its tables (`55006`).

**Test.** `PortalTest.AQueryHasItsSnapshotFromBindAndAWriteFromExecute`; `tests/differential/test_portals.py`.

**Cost.** One more snapshot for each write in the extended protocol. A bound query holds clean-up back until its portal is closed.
