# A machine that is cloned with its memory passes for the original (open)

**Found by** the review of what can go back in time.

**How it shows.** Two copies of a primary can each save writes with one standby. An etcd that is put back with its memory passes for one that never stopped, so an election can pass over writes.

**Cause.** Incarnations and the start times of etcd's processes are in memory, and the copy has them too.

**No fix exists.** [Two pairs of runs](../copies-of-a-primary.md#a-primary-that-is-cloned-with-its-memory-no-fix-exists) show that, and that entry lists the ways out that were weighed.

**Test.** `test_a_copy_with_its_memory_loses_no_write_in_the_model`, which is expected to fail. It is of the models, since the tests have no hypervisor.
