# A new resync carried on from an old one, and left damage

**Found by** the outside check of members.

**How it showed.** It exited 0, and 40 damaged pages stayed.

**Cause.** Nothing told a new request from the one that a restart resumes.

**Fix.** A new request drops the mark.

**Test.** `test_it_mends_damage_before_the_old_mark`.

**Cost.** Running `resync` again compares every page again. A restart alone still resumes.
