# An object that went during a listing made the bucket look down

**Found by** the test of the fixes to backups, against a stand-in for S3. It was in no release.

**How it showed.** When an old object of Intelligent-Tiering was removed just after it was listed, that listing failed as in an outage. The stand-in did so each time, and a restore then waited.

**Cause.** A listing [asks for such an object's tier](archive-tier-passed-for-restorable.md) with HEAD. That answer has no body, so its 404 passed for one from a load balancer.

**Fix.** A 404 to HEAD means that the object is gone, and the listing goes on.

**Test.** `test_an_object_that_goes_during_a_listing_does_not_fail_it`.

**Cost.** None.
