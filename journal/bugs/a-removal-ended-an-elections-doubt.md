# The removal that status advised let an election pass over saved writes

**Found by** the outside check of members and roles. A primary of four nodes seated its third standby, and saved 20 payments with it. Both went down, and etcd came back on a snapshot.
The election waited, and `status` advised removing that standby. After the removal the other two elected without the payments, and the old primary rewound them away.

**Cause.** The advice went by the sync set of the very record that was in doubt. The removal asked only that nothing spoke against that record.
It left one silent member, and one alone raises no doubt.

**Fix.** A removal needs the same proof as an election, among the members as they were. It excuses only the node that leaves, and only if no other is silent.
The weaker kind of proof is gone, also from a primary that changes its sync set for a removal. For two silent members, `status` now advises starting one, or accepting the loss.

**Sibling.** While a needed log was missing, the check did not look at the record at all, since no election gets that far. A removal did, and is now refused.

**Test.** `test_a_removal_does_not_end_the_doubt_about_two_silent_members`.

**Cost.** If two members are lost for good while the record is in doubt, the way on is `failover --accept-data-loss`.
