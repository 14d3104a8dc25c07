# A copy of machines with their memory expires the original's backups

**Found by** the test of the fixes to backups. It is open.

**How it showed.** The nodes started on the same disks and the same memory, as on clones of running virtual machines. No pin was placed, and after the grace the earlier backups expired.

**Cause.** [The pin for a possible original](copy-of-whole-disks-expired-backups.md) needs a boot, and such a clone has none.

**No node can tell.** Take two runs. In one, the nodes stop and start again. In the other they stop, their machines are copied with their memory, and the nodes start there while the original stays off. Disks, memory, etcd and the repository are the same, so the nodes do the same.
The manual promises that expiry works after the first. So it works after the second.

**A failed attempt.** The pin was placed after every restart of all processes, which takes one line. The test below then passed. But 3 of 20 tests of expiry failed, each because a plain restart had stopped expiry: with `--grace 0s`, with the grace switched off, and in a full repository.

Each pin holds all that is left from before it, and any restart may be the one that was copied, so none may replace an earlier one. A single node that restarts once in each window would never expire anything. Its repository would fill, and writes would stop. That takes only plain use, while the bug takes a clone that the manual forbids. So the change was taken back.

| Weighed, and not built | Why not |
|---|---|
| That pin only for shards of several nodes | Each stop for maintenance would hold a further window of log, and single nodes would stay as they are |
| Notice that the wall clock has jumped against the machine's uptime | A copy that runs at once, or whose hypervisor moves both clocks, shows no jump |

**Test.** `test_a_copy_of_machines_with_their_memory_leaves_the_originals_backups`, which is expected to fail.

**A second reading.** The two runs are alike for as long as the original stays off, which is all that the known issue claims.
