# After a rollback the primary ran without the shard's settings

**Found by** the check of the operator's tools of 0.4.0, before its release.

**It showed** as `53300` on the restored node, which led with its file's `max_connections` while the standbys had the shard's.

**Cause.** A restore leaves only the backup schedule in the folder, as is right for a new shard. `rollback` did not add the rest.

**Fix.** `rollback` copies the shard's stored settings into the folder before it changes anything.

**Test.** `test_the_primary_has_the_shards_settings_after_a_rollback`.

**Cost.** None.
