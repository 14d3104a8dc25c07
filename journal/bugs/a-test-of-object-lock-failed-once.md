# A test of object lock failed once

**Found by** a run of the C++ tests on a very crowded machine.

**How it showed.** In `TwoRepositories.TheSecondMayBeUnderObjectLock`, an expiry reported that the locked bucket had kept no version. The test then passed 96 runs of 96.

**Cause.** Not proved. The test was the first of its process to use MinIO, and set the bucket's lock just after that had started.
MinIO answers requests before it has loaded its buckets' settings, so that loading may have replaced the lock.

**Fix.** The fixture also waits for MinIO's health check, which covers those settings. The test is unchanged.

**Cost.** None.
