# On a standby, a described query failed beside a migration

**Found by** the outside check of [the fix of Parse](parse-took-no-locks.md). 0.3.0 has it too.

**How it showed.** Parse, Describe, Bind and Execute in one packet gave `0A000` when a change of the table's columns was replayed in between: 24 times in 1,172 changes.

**Cause.** On a primary the table's lock keeps the description true until the Bind. Replay heeds no lock.

**Fix.** The Describe of a statement that was just parsed takes a snapshot, and parses again if its catalog is newer. A Bind that had already arrived runs under that snapshot,
which is therefore later than the request.

**Rejected.** Keeping the snapshot for a Bind that comes a round trip later: it could miss what the client has meanwhile seen in another session, and an idle client would hold clean-up back.
That Bind gets the `0A000` of any statement that was prepared before a migration. `40001` there would take away the retry that drivers make by themselves.

**Test.** `PortalTest.OnAStandbyABindThatCameWithItsDescribeOutlastsAMigration`; `test_a_described_query_on_a_standby_outlasts_migrations`.

**Cost.** One more snapshot for such a Describe.
