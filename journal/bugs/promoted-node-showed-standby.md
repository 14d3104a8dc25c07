# A promoted node still showed `in_hot_standby`

**Found by** the second outside check of clients, as a lead. Each session said `on` for one more statement.

**Cause.** The setting followed the role only when a request ended.

**Fix.** It also does when a statement begins.

**Test.** `SchemaTest.AStandbyFollowsTheCatalogAndThenLeads`.

**Cost.** None.
