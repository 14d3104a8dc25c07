# A commit that was under way at the stop held a rollback up

**Found by** the outside check of the operator's tools. With clients still paying, `restore --reuse` refused the primary's folder, however often the steps were repeated.

**Cause.** Once the standbys have stopped, a commit is logged, but neither saved nor archived. The folder cannot tell that.

**Fix.** After such a refusal the command reads the shard's record. It goes on if the folder's last timeline stopped cleanly, and the archive has all that was acknowledged.

**Tests.** `Reuse.GivesUpCommitsPastTheRecordedStop`, `test_a_rollback_is_not_held_up_by_a_commit_that_was_under_way_at_the_stop`. **Cost.** It reads that folder's pages twice.
