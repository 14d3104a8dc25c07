# The changelog's steps after a rollback spoiled sound nodes, and left a wrong backup in use

**Found by** [running those steps](../mending-steps.md).

**How it showed.** A standby that lacked 300 updates was made the primary under 0.5.0. Within seconds all four sound nodes were `unusable`, and `status` and `compare` advised a `resync` of them.
After that, `compare` passed and no node had the updates. The restore that was to check the primary failed with "does not fit the log".

In another run the shard was mended, and then rolled back to before its new backup. Its rows were right, but a plain restore gave `XX001`, also after an incremental.

**Cause.** The steps said to check the primary, but not what to do if it is wrong. Its log describes changes to its own stale pages, so no sound page takes them.
And the rollback left the new backup in the abandoned history, which made the spoiled one the newest again.

**Fix.** The steps name both signs of a wrong primary, and roll the stopped shard back to the timeline before it led. In one run that gave five equal nodes with all 300, and `discarded` listed the later commit.
A rollback of the running shard is refused, since no standby serves. The steps also ask for a full backup after a rollback into the span; the restore was right after that.

**Test.** None, since only the changelog changed.

**Cost.** Commits from the wrong primary's time must be posted again by hand.
