# A `restore --reuse` that fitted gave the folder up and found the disk full

**Found by** the outside check of [its new check for room](a-restore-gave-up-a-folder-without-room.md).

**How it showed.** 13,000 values of 3 KiB take 104 MiB as pages. On disks of 106 to 120 MiB the check passed, and the restore then failed for lack of room.

**Cause.** The check counts on the room of the folder's log. But the survey wrote logged values as pages until the disk was full, and the restore must note its progress before the log goes.
By our reading, the survey also left the kept files open, so that removing them freed nothing.

**Fix.** The survey takes at most three quarters of the free space, and closes those files. The slices that it has no room for come from the backup.

**Test.** `test_a_restore_that_just_fits_has_the_room_of_the_log`.

**Cost.** On a tight disk, a few more slices are fetched.

**A second cause.** On a quiet machine that test still failed on 120 MiB, in 5 runs of 25 with 0.6.0, and never on a crowded one. A quick load leaves more log to replay, and its sorted edits took up to half of the free space, which the pages then lacked.
They now get half of what is left once all pages are in. Our first guess was that the kernel freed the removed log late. A wait for that space changed nothing.
