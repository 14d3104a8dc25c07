# An archive tier of Intelligent-Tiering passed for restorable

**Found by** reading the code.

**How it showed.** `status` vouched for a backup that S3 would not give out.

**Cause.** A listing shows the same class for every tier.

**Fix.** Where a folder has such objects that are large and old enough to be archived, `HEAD` asks about the first and the last. A read would count as a use, and keep just those two warm.

**Test.** `test_a_backup_in_an_archive_tier_does_not_pass_for_restorable`, against a stand-in and not against AWS.

**Cost.** Two requests for each listing of such a folder. As with other cold objects, two stand for their folder.
