# A cursor on a standby failed when a migration dropped its enum

**Found by** the tester of clients.

**How it showed.** A report read a cursor at `READ COMMITTED`, and ran other queries between fetches. The primary replaced an enum and dropped the old one. The next `FETCH` got `22P03`. 0.3.0 does the same.

**Cause.** Labels, and the constraints of domains, were looked up in the session's catalogs, which each later statement moves on. On the primary, table locks keep most such migrations out.

**Fix.** A portal that starts or goes on hands the session its plan's catalog, as the last place to look. That covers held cursors, and portals that were only bound.

**Test.** `PortalTest.OnAStandbyAnOpenQueryKeepsTheTypesThatAMigrationDrops`.

**Cost.** None.

**A sibling.** The unread rows of a `FETCH` that a row limit had suspended still got `22P03`, since its own plan had no catalog. It now takes its cursor's. `test_suspended_fetch.py` failed before.
