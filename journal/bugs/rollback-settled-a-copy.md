# A rollback made a copied shard pass for the original

**Found by** the check of the last fixes to copied shards.

**It showed** when a copy was rolled back and the restored node started first. The conflict ended with no `backup claim`, and the copy's
expiry deleted the original's backup.

**Cause.** A restored folder does not know where its shard was at home. It asked the others, nobody answered, and it took that for
"nobody knows", as after an upgrade. The others then took its word.

**Fix.** It stays unsure until a member has answered. A copy of a single node has nobody to ask, so a rollback still ends its conflict.

**Test.** `test_a_rollback_does_not_make_a_copy_the_original`.

**Cost.** None.
