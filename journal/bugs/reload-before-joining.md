# A reload before a node had joined left it the old S3 key

**Found by** reading. A node that waited for etcd reported the reload, and later failed to archive until the next one.

**Cause.** The repository is opened when the node joins, from the settings of its start. A reload only told a repository that was open.

**Fix.** The node keeps the last reload, and applies it when it opens the repository.

**Test.** `test_a_key_that_is_reloaded_before_the_node_has_joined_is_used`, which failed before.
