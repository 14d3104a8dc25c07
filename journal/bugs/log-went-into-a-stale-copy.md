# A standby stored log and a manifest in a copy that the primary knew to be stale

**Found by** the tester of the operator's tools. A copy under a second old took the repository's place, and the operator put the true one back, as `status` advised.
That had a gap for good, and lacked a backup that had been reported as complete.

**Cause.** A standby hears the primary's count up to a second late, and meanwhile writes to the copy. [The second look](a-fresh-copy-of-the-repository.md) was to catch that, but took its own failure for a pass.
The primary let the log go when it could not look. A backup read its manifest from the copy, since a read that finds its object checks no count.

**Fix.** Once the primary has found the place stale, it keeps the log until a look succeeds. A backup checks the count on both sides of reading its manifest, and is interrupted by any failure.

**Tests.** `FreshCopy.ThatIsKnownToBeStale...`, `ThatTookTheManifest...` and `ThatOnlyThePrimarySees...`. The tester's scripts each passed eight swaps.

**Cost.** If only the primary has the stale mount, it keeps log for three to twelve minutes of archiving by a standby. If its disk fills before that, writes are refused until the mount is put right.

**Siblings.** [`restore-point`](a-restore-point-in-a-stale-copy.md) trusted such a copy too.

**Open.** The tester of this fix showed that a clean stop or a switchover, while the copy is in place, still leaves the gap: 2 of 2 runs each, within six swaps. Only the primary's memory holds how far it has looked,
and the next term starts from all that counts as archived. That position would have to be stored, and given to the standbys. It was not tried, and has no test yet.
