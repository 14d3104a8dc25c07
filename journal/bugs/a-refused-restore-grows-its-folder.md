# A refused `restore --reuse` grows the folder that it "left as it is"

**Found by** reading [its two checks for room](a-restore-counted-holes-as-pages.md).

**How it shows.** A node had 6,000 small values, and the target lay before the drop of a table of 105 MiB. The restore was refused for lack of room, but the folder's page file had grown from 11 to 43 MiB.

**Cause.** The first check counts every hole as kept, and passes. The survey then writes logged values as pages, within three quarters of the free room. Only the second check knows which holes must be filled.

**Fix.** The survey only reads the values, and counts their room. They are written after the second check.

**Cost.** The values of kept slices are read twice.

**Test.** `test_a_refused_restore_takes_no_room`.
