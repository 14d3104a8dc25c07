# Pages outgrew a paused standby's disk

**Found by** the outside check of the fixes. Smaller standbys paused during a large INSERT of zeros. They never got past the peak of its pages, and writes stayed refused.

**Cause.** A standby tells its room as a position in the log, and 15 MiB of log made 900 MiB of pages.

**Fix.** The log counts the pages that take disk space for the first time. Those that a standby has yet to replay count against its room. They also lessen a node's own room at once, and not only when its disk is next measured.

**Test.** `test_pages_do_not_outgrow_a_paused_standbys_disk`.

**Cost.** Writes are refused a little earlier while the only standbys are short of room and behind. A new primary counts from its own start.
