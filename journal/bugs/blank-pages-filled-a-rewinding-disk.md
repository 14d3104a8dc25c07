# Blank pages filled the disk of a node that had missed a rollback

**Found by** [the first fix](returning-node-had-no-room-to-rewind.md), which left this case.

**How it showed.** The rollback gave up 13,000 values of 3 KiB. A node that had held them in 40 MiB did not rejoin on its disk of 96 MiB.

**Cause.** Those pages had never been written at the target, and each came back as 8 KiB of zeros. A clone took the same room for them.

**Fix.** A repair stores a blank page as a hole. Its version does not say so, since 0.5.0 would read a marked hole as a vacant page.
So any blank page that is older than the open cache takes its room anew when it is used.

**Test.** `test_after_a_missed_rollback_of_new_values`.

**Cost.** One more `fallocate` for each 512 such pages. The checks for room count them as having none.

**A failed attempt.** Values that a rollback brings back still take a page each. We built a fall-back to a resync, which fetches records in place of pages. The node still did not rejoin.
By our reading there are no such records to fetch: the rollback's leader builds pages from the backup, and every other node copies those. The fall-back was dropped, and `tests/known_issues/test_open_room.py` shows the case.
