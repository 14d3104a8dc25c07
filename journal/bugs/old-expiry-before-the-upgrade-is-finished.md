# An older expiry removes a backup that was kept before the upgrade was finished

**Found by** a trial of [the expiry of 0.2.1](../leads.md). It is open.

**How it shows.** `backup keep --repo` runs while the shard is still at the formats of 0.4.0. An expiry by 0.4.0 or 0.2.1 then removes that backup.

**Cause.** Those releases know no marks, and [only frames shut them out](old-expiry-took-kept-backups.md). A command that is given the shard refuses until the upgrade is finished. With `--repo` it asks no node.

**Why it stays.** Frames cannot be written earlier, since nodes of 0.4.0 must still read the repository. The command could refuse wherever the last pulse has no frames. But then no backup could be kept in the repository of a shard of 0.4.0 that is gone, which 0.5.0 allows. That was weighed, and not tried.

**Test.** `test_an_older_expiry_spares_a_kept_backup`, which is expected to fail.
