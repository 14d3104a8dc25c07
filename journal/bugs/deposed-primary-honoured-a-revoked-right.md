# A deposed primary honoured a revoked right, and a lost advisory lock

**Found by** the tester of the core, in 4 runs of 4.

**How it showed.** A `REPEATABLE READ` transaction had its snapshot when its primary was cut off and replaced. The new primary acknowledged a `REVOKE`, and the transaction then read that table.
Beside it, the holder of an advisory lock that had written nothing got `COMMIT`, while another session held the lock on the new primary.

**Cause.** Later reads of such a transaction were spared their confirmation, since they show only the snapshot. [The fix for revoked rights](views-rights-and-depth.md) had made them depend on the present too.
A commit without writes asked for no proof at all.

**Fix.** Every look at the newest catalog needs a proof. So does a commit by a session that holds an advisory lock. Sparing superusers was rejected: one can be demoted.

**Test.** `Leadership.IsConfirmedForTheRightsOfAnOldSnapshot` and `...BeforeTheHolderOfAnAdvisoryLockCommits`. `Leadership.IsConfirmedForWhatACommitDoesNotProve` had demanded the exemption, and now demands the proof.

**Cost.** On the primary, each request at `REPEATABLE READ` takes a round trip to a standby, as at `READ COMMITTED`, and waits while none answers. A standby goes by the rights that it has replayed.
