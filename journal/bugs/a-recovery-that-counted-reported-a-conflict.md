# A recovery of etcd that had counted reported a conflict

**Found by** a run of all tests, in which `test_etcd_outlives_every_machine_that_it_began_on` failed once. `recover-etcd` said that the record "changed in etcd meanwhile", while a third member of etcd was starting.

**Cause.** A write to etcd that gets no answer is tried again, and counts as done if its value is there. But the nodes elect as soon as they see the recovered record, so a later try finds another value. Nothing was lost.

**Fix.** After a failed write, the recovery reads the record. It succeeds if that has the same members, and follows its own in generation and in timeline.

**Test.** `test_a_recovery_whose_write_got_no_answer_sees_that_it_counted` drops that answer once an election has begun, and failed without the fix. It has one endpoint, so it meets "unavailable" where the first run met the conflict.

**Cost.** None.
