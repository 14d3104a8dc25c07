# After an unfinished restore the new shard started empty

**Found by** the outside check of backups, on 0.3.0.

**How it showed.** The two empty nodes elected a primary and took writes, and the finished restore was then refused for good.

**Cause.** The others wait only until the first node answers, and a node with an unfinished restore joined and answered.

**Fix.** Such a node does not join a shard that has never had a primary, and says what to do. A restore also marks an empty folder before it reads any backup.

**Test.** `test_a_new_shard_waits_for_its_unfinished_restore`.

**Cost.** None.
