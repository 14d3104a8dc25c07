# After a rollback, the past was answered wrongly

**Found by** the outside check of getting data back.

**How it showed.** For a time at which a client had counted 100 rows, every node answered 10, and salvage found nothing missing.

**Cause.** The chronicle went back with the pages, so the span that was given up looked like one without commits.

**Fix.** A new primary is told where the log was last cut. If the open stretch reaches over that place, it notes the times from the last kept commit until now as unclear, and they are refused. Any successor does the same, so a crash in between changes nothing.
Beginning a new stretch after a gap was the first idea. It would have lost the commits and restore points just before the target.

**Test.** `tests/cluster/test_unbroken_past.py`.

**Cost.** Times between the last kept commit and the target are refused too.
