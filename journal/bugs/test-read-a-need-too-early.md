# A test read a standby's position before that had stopped moving

**Found by** whole runs of the tests on a busy machine: `test_a_new_member_that_leads_keeps_the_log_of_an_absent_one_held` failed in two of five, by 48 bytes.

**Cause.** The test was wrong. It read how far n3 had flushed, and then killed it. Clean-up goes on writing log for seconds after the last statement, which sampling an idle shard showed, so n3 had sometimes flushed more.

**Fix.** The test takes n3's need from the primary after n3 is dead, and checks that it lies before all that was written since.
