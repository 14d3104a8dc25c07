# A change that a full etcd refused stayed in doubt

**Found by** the outside checks of roles and of disks and stores, on 0.3.0: under `alarm:NOSPACE`, a standby that had paused once never counted again.

**Cause.** A swap was in doubt until the record's revision moved, whatever the error.

**Fix.** After a plain refusal, with no earlier try unanswered, the next read settles it. It must be read, since etcd stores the write that takes it over its quota and refuses it too.

**Test.** `test_a_change_that_a_full_etcd_refused_leaves_the_old_set_counted`.

**Cost.** None.
