# `recover-etcd` passed over a change of members that a machine recalled

**Found by** the second check of [the marks for changes of members](a-second-member-hid-an-older-folder.md), before 0.6.0 was released.

**How it showed.** A pair removed its standby, and the primary saved a payment that was not archived. Its folder and etcd then went back, and the standby returned.
The primary rightly waited, and advised `recover-etcd`. That succeeded, and the two elected without the payment.

**Cause.** The node reported its mark only as a generation that it had heard of. `recover-etcd` moves the record past all such generations.

**Fix.** The report has the mark in a field of its own. If that is newer than every copy of the record, `recover-etcd` needs `--accept-data-loss`, and sequences then leap.
A primary writes its copy of the record before the mark, so that a crash in between does not look like an older folder.

**Not chosen.** Refusing for any newer generation that a node has heard of. A standby hears of those from a primary that is later left out, when nothing is lost.

**Test.** `test_recovering_etcd_does_not_pass_over_a_forgotten_removal`.

**Cost.** Eight bytes in a report. By reading, the flag is also needed if the data disk had no room for that copy, no other node has it, and the node restarts while etcd is lost.
