# A standby stored log and a manifest in a copy that the primary knew to be stale

**Found by** the tester of the operator's tools. A copy under a second old took the repository's place, and the operator put the true one back, as `status` advised.
That had a gap for good, and lacked a backup that had been reported as complete.

**Cause.** A standby hears the primary's count up to a second late, and meanwhile writes to the copy. [The second look](a-fresh-copy-of-the-repository.md) was to catch that, but took its own failure for a pass.
The primary let the log go when it could not look. A backup read its manifest from the copy, since a read that finds its object checks no count.

**Fix.** Once the primary has found the place stale, it keeps the log until a look succeeds. A backup checks the count on both sides of reading its manifest, and is interrupted by any failure.

**Tests.** `FreshCopy.ThatIsKnownToBeStale...`, `ThatTookTheManifest...` and `ThatOnlyThePrimarySees...`. The tester's scripts each passed eight swaps.

**Cost.** If only the primary has the stale mount, it keeps log for three to twelve minutes of archiving by a standby. If its disk fills before that, writes are refused until the mount is put right.

**Siblings.** [`restore-point`](a-restore-point-in-a-stale-copy.md) trusted such a copy too.

## The log went all the same when the primary's term ended

**Found by** the tester of that fix. A clean stop or a switchover, while the copy was in place, still left the gap, within six swaps. So did a crash.

**Cause.** Only the primary held the log, and only in memory. Standbys deleted it at once, the primary at its last checkpoint, and the next term took all that counted as archived for seen.

**Fix.** The hold is gone. On every node, the rule that deletes log now takes the position that the primary has seen. Standbys get it with the count, and each node uses it only once that count is on its disk.
Otherwise a crash could make it accept a copy that lacks log which it has deleted. The next primary looks on from that position, or after a restart from its log's start.

**Test.** `test_log_that_went_into_a_stale_copy_outlives_its_primarys_term`, with a stop, a switchover and a crash. All three failed before.
Real swaps under load, ten for each ending, left no gap; in eight of them a chunk had gone into the copy. `test_either_version_deletes_archived_log_under_the_other` guards the upgrade.

**Cost.** Every node keeps log about a second longer, and as long as the primary did where that cannot look. A reply has 24 more bytes. Under a primary of 0.3.0, and on its standbys, log goes as before.

**Siblings.** [A full disk](a-full-disk-forgot-the-count.md), and [a new node](a-new-node-skipped-unseen-log.md).

**Rejected.** Announcing only the seen position as archived: a forced failover needs the true one as a witness against a short archive, and so does the refill.

## A copy that came after an outage

**Found by** reading that fix. A primary that could not look let the log go, so that a standby which archives for it would not fill its disk. But it had not counted up either.
So after an unmount, a copy from just before the last chunk passed for the repository, and that chunk's log might be gone.

**Fix.** The log stays, unless archiving goes on two seconds into the outage, which shows that only the primary has it.

**Test.** `FreshCopy.ThatFollowsAnOutageFindsTheLastLogKept`. `FreshCopy.IsNoReasonToKeepLogOnAPrimaryThatCannotLook` demanded the old behaviour, and now has a standby that archives.

**Cost.** If only the primary hangs on the repository, the nodes first keep 90 s of log, where it kept 30 s. If their disks are full by then, so that nothing more is archived, writes wait for its mount or a switchover.

**Limit.** While a primary cannot reach the repository nobody counts, so a copy from that time is not known as stale.

## A copy that no count had outdated

**Found by** reading that fix. A look that could list but not count, as in a repository that had just filled up, let the log go. A copy from just before that log still passed.

**Fix.** Such a look counts as failed, unless it finds a gap. A count no longer fails just because the bucket denies removing the earlier ones.

**Test.** `FreshCopy.ThatNoCountHasOutdatedFindsTheLastLogKept`, which failed before.

**Cost.** While the repository is full, the nodes also keep the last quarter of a second that was archived.
