# A restore used an incremental that had failed verification

**Found by** reading the manual against the brief.

**How it showed.** Verification had found a missing change, and a restore without `--backup` still gave old pages.

**Cause.** Expiry and new backups heeded that finding, but the restore's plan did not.

**Fix.** While it stands, a restore passes over all incrementals, unless one is named.

**Test.** `Incremental.ThatLacksAChangeFailsVerification`.

**Cost.** Such a restore replays the log from a full backup.
