# A copy of machines with their memory expires the original's backups

**Found by** the test of the fixes to backups. It is open.

**How it showed.** The nodes started on the same disks and the same memory, as on clones of running virtual machines. No pin was placed, and after the grace the earlier backups expired.

**Cause.** [The pin for a possible original](copy-of-whole-disks-expired-backups.md) needs a boot, and such a clone has none.

**Why it stays.** It equals a restart of all processes. A pin after each such restart would cover nodes that were stopped, but not a clone of nodes that run. No fix was tried.

**Test.** `test_a_copy_of_machines_with_their_memory_leaves_the_originals_backups`, which is expected to fail.
