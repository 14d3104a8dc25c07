# A listing's last name passed for the archive's end

**Found by** the outside check of backups, on 0.3.0.

**How it showed.** Without the newest timeline's folders, a restore gave half of the payments with exit 0, and `verify` passed, beside a complete backup and a pulse of that timeline.

**Cause.** The newest timeline and its end came from the folders under `log/` alone, and a backup of a newer one was taken for abandoned.

**Fix.** A pulse now says how far its primary has archived. `EndWitnesses` compares pulses and complete backups with the archive. A restore to the end or to a name refuses if they reach further, and gives the `--to-lsn` for what is left. Verification fails.

**Test.** `LostEnd.*`.

**Cost.** Eight bytes at the end of a pulse, which 0.3.0 ignores. A copy that was taken from a live repository, log before pulses, now needs `--to-lsn`.

The pulse's saved position cannot serve: saved log that was never archived is lost with the nodes, and that must still restore.
