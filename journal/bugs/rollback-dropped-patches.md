# A standby that was down through a rollback lost what its patches held

**Found by** the outside check of rollbacks at volume.

**How it showed.** The standby listed all 300 payments, but its balances added up to 0. It served that, and could be made the primary.

**Cause.** A rewind copied the patched pages only if a patch file reached past the fork. Restarting the log dropped the patches regardless. The two
part when the log past the target edits no page: the redo pointer moves on, and no patch file does.

A plain failover cannot do this. The log starts no later than the redo pointer, which passes only saved log, and no saved log lies past such a fork.
After an accepted loss it could, but only if a segment was deleted between the plan and the cut.

**Fix.** `patches_diverged()` is true whenever the redo pointer is past the fork. The first idea was to test the log's start, but that moves while a
rewind runs, and the redo pointer does not. This also covers the rewind that cuts its log first.

**Test.** `IdleThroughARollback.LosesNothingThatItsPatchesHeld`, for both orders.

**Cost.** Such a node copies its patched pages too.
