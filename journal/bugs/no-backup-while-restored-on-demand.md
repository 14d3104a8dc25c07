# A shard that was restored on demand took no scheduled backup

**Found by** reading the manual of 0.5.0, which named it as a limit.

**How it showed.** The schedule began only once the primary had all its pages. So the new shard's writes were on its nodes alone for the time of the fill, and then for that of a backup.

**Cause.** The wait was meant: a backup fetches pages in its own order, ahead of the trees.

**Fix.** The schedule runs at once, except in a read-only copy. Taking the wait out was not enough, for two reasons.

- A failed fetch ended a backup for good, and three of those use up a turn. So a short outage of the old repository would have cost a day's backup. It now only interrupts the backup, which carries on from its pieces.
- The filler stops while there is still room for writes, and a backup's fetches would have gone on. They now begin only if all absent pages fit.

**Test.** `test_the_schedule_runs_before_a_shard_is_whole_and_outlasts_its_origin` and `test_a_backup_fetches_no_pages_that_do_not_fit`.

**Cost.** The backup shares the link with the filler, so the usual speed comes later. One run each, with 750 MB in a local folder on a crowded machine: the node was whole after 9.2 s in place of 8.2, had its backup after 9.3 s in place of 10.5, and took 381 MiB in place of 194. No backup can be complete before every page has been fetched once, and each node still fetches for itself.

**A suspicion that did not hold.** Damage in the old repository might still use up a turn. But the fetcher reports every failure alike, so it too only interrupts the backup.
With that repository's pieces zeroed or removed, the scheduled backup was complete once they were put back.
