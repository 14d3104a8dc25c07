# A restore ended early in silence

**Found by** the outside check of backups.

**How it showed.** `restore --dir` and `backup verify` accepted an old copy that `status` named. And after the loss of all nodes and the newest chunk, a restore lacked commits that had been reported as archived.

**Cause.** The commands did not ask the nodes. Under steady writes, nothing vouched for the newest chunk until the next one came.

**Fix.** Commands that are given the shard ask its nodes for their count. Log counts as archived only once a later chunk or an end marker confirms it, and markers are written under load too.

If a chunk is lost together with everything that tells of it, and with all nodes, the repository equals one whose shard died a moment earlier. No restore can tell these apart.

**Test.** `test_commands_that_are_given_the_shard_refuse_an_old_copy` and `Archive.CallsNoLogArchivedWhoseLossWouldPassForItsEnd`.

**Cost.** Up to two small objects are stored and removed in each `archive_interval`. The archived position comes one small upload later.
