# A deposed primary took an answer from its buffer for proof that it still led

**Found by** the tester of [the fixes for older disks](heard-node-spoke-for-its-etcd.md): in 3 of 10 runs, and in 4 of 6 with `failover_timeout=10s`.

**How it showed.** With the shard's own etcd, n1 froze under load and was cut off. The other two elected, and saved 20 payments. One went off, and the other came back on an older disk.
n1 woke, took that one into its sync set, and led on without the payments.

**Cause.** On waking, n1 read an answer that had waited in its buffer, and a standby counts as present for half a timeout after an answer. While one was present, the primary changed its sync set without any check,
and told its watch that it was hearing that standby at that very moment.

**Fix.** The watch is told when the answer was read, which is too soon after the gap to count. While the watch is broken, the sync set stays as it is until a fresh answer mends that, or no standby is present and the record is checked. That holds for a change that had begun, too.

**Test.** `test_a_standbys_last_answer_before_a_gap_does_not_mend_the_primarys_watch`. It builds what n1 hears, and not the election behind it, which takes a cut network.

**Cost.** After a primary has stalled for five seconds, a change of its sync set waits two more, or up to half a timeout if the set stays silent.

**A later tester** lost nothing in 25 runs, against 7 of 10 without the fix. By reading, an answer that is first read over two seconds after the gap, as after a second stall, may still mend the watch; that was not tried.
