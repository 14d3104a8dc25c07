# A lost disk could not be cloned onto an equal one

**Found by** the outside check of large values.

**How it showed.** With the other disks a third full, the clone stayed at 99%. A catch-up by pages filled its disk likewise, and began again every
second.

**Cause.** A copy stores each value as a page of 8 KiB, where its source keeps a record of perhaps 2 KiB.

**Fix.** If the pages would crowd the disk, a resync first fetches the primary's kept records into packs, and then compares pages as ever. Making
records from the copied pages would have needed a sort of all of them by position. Holes in half-empty pages would still have taken up to twice the
room. A catch-up without room replays instead.

**Test.** `test_a_lost_disk_is_cloned_onto_an_equal_one` and `Rewind.ACatchUpWithoutRoomForThePagesGoesByLog`. Half of the simulator's runs resync
this way.

**Cost.** Such a clone draws the values from the primary, and reads them once more to compare. It takes one census there for each two million values.
A primary of 0.5.0 offers none.
