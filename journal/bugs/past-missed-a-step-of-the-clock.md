# The past missed a payment after a step of the clock

**Found by** the check of clients' records.

**How it showed.** The clock was 15 s ahead for one commit, and was put right. A time 3 s later did not show that payment.

**Cause.** A step was known only from commit times that were out of order.

**Fix.** The history window compares the wall clock with the steady one, also before each read by time, and a new primary compares its own with its predecessor's commits. Times that were passed twice are noted in the chronicle, and refused. The repository's watch was not used, since a shard may have no repository.

**Test.** `tests/cluster/test_unbroken_past.py`.

**Cost.** A standby learns of a step about 50 ms later, plus its lag.
