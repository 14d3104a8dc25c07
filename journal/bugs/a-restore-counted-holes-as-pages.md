# `restore --reuse` refused for room that it did not need

**Found by** the outside check of [its new check for room](a-restore-gave-up-a-folder-without-room.md), before 0.6.0 was released.

**How it showed.** A table of 105 MiB had been dropped, and other files had taken its room. The restore asked for 115 MiB, where 0.5.0 kept 112 MiB of the folder's pages and finished.

**Cause.** The check counted every page of the backup. But a hole stays one if its slice is kept.

**Fix.** Those holes are left out. It checks before the survey as if every slice were kept, and again once it knows which are.

**Test.** `test_a_restore_needs_no_room_for_the_holes_that_it_keeps`.

**Cost.** Where room is short, it reads the pages' versions twice more.

**A wrong guess.** The fix seemed to fail now and then. In those runs the node had stopped before a checkpoint covered the holes, so their slices could not be kept, and the refusal was right.
