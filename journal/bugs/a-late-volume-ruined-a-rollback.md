# A late volume ruined a rollback that was under way

**Found by** the outside check of the core.

**How it showed.** A rollback's leader crashed while it put its pages back, and started before its `pages/` was mounted. It called itself damaged, and deleted the rollback's plan. No node could lead after that.
Without its `log/`, it finished on the bare mount point.

**Cause.** A node waits for its volumes only while it trusts its files. A half-applied rollback marks the folder unusable, though it needs those files as much as a rewind does.

**Fix.** That state counts as a rewind does.

**Test.** `test_its_leader_waits_for_a_volume_that_is_not_mounted_yet`, whose two cases failed without the fix.

**Cost.** None.
