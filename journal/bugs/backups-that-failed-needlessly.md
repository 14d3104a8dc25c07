# A long archive interval or a slow clock failed a backup

**Found by** the outside check of backups, on 0.3.0.

**How it showed.** With `archive_interval = "5min"` a backup on a standby gave up after 30 s. One whose node was 20 s behind was expired while it ran.

**Cause.** Only the primary could hurry the archiver. A backup's lease was judged by the clock alone, unless it was from the future.

**Fix.** A standby asks the primary to hurry, and its patience includes the interval. Expiry watches every lapsed lease for three renewals.
A node whose clock is behind the primary's pulse writes a second lease by that clock, so that its backup lists as running.

**Test.** `test_a_standbys_backup_hurries_the_archive`, `Proof.ALeaseFromThePastCountsWhileItIsRenewed`, `Proof.ANodeThatIsBehindThePrimaryLeasesByThatClockToo`.

**Cost.** An expiry that meets an interrupted backup takes 9 s longer.

## A repository that was away at the start

`backup create` gave up after 30 s, not ten minutes. Until a job has its lease it does not wait, so that the command can try a node that does reach the repository, and the command counted that as a lack of progress.
Letting the job wait would have tied the backup to a node with a bad mount. The job now says why it stopped, and the command goes round the nodes for ten minutes.

**Tests.** `BackupPatience.*`, `test_a_backup_waits_for_a_repository_that_is_away_at_its_start`.
