# A fresh copy of the repository passed for it

**Found by** the review of the tally, which moved only with each pulse.

**How it showed.** A copy that was put in place within two pulses of being made took further log and backups. It lacked log that counted as archived, which nodes
were free to delete before an inspection put it back. It also lacked any backup that had completed meanwhile.

**Cause.** What was stored counted at once, but made older copies stale only at the next pulse.

**Fix.** A backup has the primary count up before it reports completion, and then looks for its manifest. The primary keeps archived log until it has counted up, and has then seen that log in the place that is left.
So a copy which lacks log is either stale, or in place and put right from log that is still there.

**Tests.** `FreshCopy.*`, `test_a_copy_of_the_repository_that_lacks_a_backup_is_stale_at_once`.

**Cost.** While log is written, up to four counts and four short listings a second; the effect at peak was not measured. The primary keeps log a quarter of a second longer, and for 30 s if only it hangs on the repository.

**Limits.** A primary that alone cannot look, or whose gap is not mended in three minutes, lets the log go; else a standby that archives for it could fill its disk. A new primary did not look at its predecessor's last log, which [left a gap](log-went-into-a-stale-copy.md).

**Rejected.** Demanding the last stored object of the place: a lost or expired object would then pass for a copy for good. A receipt for each chunk: it doubles the requests, and other nodes do not know of it.
