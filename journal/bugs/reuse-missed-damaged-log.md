# `restore --reuse` did not notice damaged log past its target

**Found by** the review of that option, before its release.

**How it showed.** It replaced a folder that had the last sound copy of commits which the archive held only in a damaged object.

**Cause.** It went by names and sizes.

**Fix.** It reads the archived log that the folder is about to give up.

**Test.** `test_reuse_keeps_a_folder_whose_later_log_is_damaged_in_the_archive`.

**Cost.** That log is fetched once, one chunk after another.
