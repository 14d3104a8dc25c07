# One older disk lost a saved write, although most of etcd had run on

**Found by** the tester of [an earlier fix](restart-waited-for-a-witness.md), which caused it. A sibling was found by reading, and reproduced.

**How it showed.** With the shard's own etcd, n2's member was cut off while n1 and n3 changed the sync set and saved a payment. Then n3 was cut off, and n1 came back on an older disk.
As soon as n3's member answered again, n1 or n2 led without the payment.

**Cause.** Two of etcd's three processes had run on, so each swap was on one of them, and that was taken to show that the record was current.
But the record came from the other majority: the older disk, and the member that had missed the swap.
The sibling made the same mistake without the note. If every member answered, a deposed primary took its record for current, and saved writes with the older disk.

**Fix.** A process that ran on clears only its own machine, and only all of them together stand in for the repository. That every member answers counts for nothing.

Why that is enough: where all ran on, no member has forgotten a vote or an entry, so Raft's own proof holds. Otherwise the one older disk is not on a cleared machine.
If it is on another that is heard, the whole doubt remains. If it is on a silent one, the heard nodes have their true logs and records, which is all that `doubt_about` assumes when nobody has restarted.
Neither step depends on who asks, so it holds for a first election, and for a primary that replaces its sync set.

**Test.** `test_an_older_disk_passes_over_no_write_although_most_of_etcd_ran_on`, `test_a_deposed_primary_saves_nothing_although_all_of_etcd_answers`, `Losses.AMemberOfEtcdThatRanOnClearsOnlyItsOwnMachine`.

**Cost.** Where [the record may be old](../../docs/failover.md#when-etcd-has-restarted) and a heard machine has restarted, a silent node is awaited even if its member of etcd runs.

**What remains.** Raft does not mend the outvoted member. In two of two runs it answered no read even after `recover-etcd`, while `status` called the shard healthy. Nothing was lost, and a later failover worked.
That was [fixed later](outvoted-member-of-etcd.md).

**Not chosen.** Comparing each member's own copy of the record: one that had stored the swap, but not learnt that it was committed, drops it for the new leader's log.
Heeding the repository's notice as well: a change among the savers gives none, as in the sibling.
