# A long archive interval or a slow clock failed a backup

**Found by** the outside check of backups, on 0.3.0.

**How it showed.** With `archive_interval = "5min"` a backup on a standby gave up after 30 s. One whose node was 20 s behind was expired while it ran.

**Cause.** Only the primary could hurry the archiver. A backup's lease was judged by the clock alone, unless it was from the future.

**Fix.** A standby asks the primary to hurry, and its patience includes the interval. Expiry watches every lapsed lease for three renewals.
A node whose clock is behind the primary's pulse writes a second lease by that clock, so that its backup lists as running.

**Test.** `test_a_standbys_backup_hurries_the_archive`, `Proof.ALeaseFromThePastCountsWhileItIsRenewed`, `Proof.ANodeThatIsBehindThePrimaryLeasesByThatClockToo`.

**Cost.** An expiry that meets an interrupted backup takes 9 s longer.
