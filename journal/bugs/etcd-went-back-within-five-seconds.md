# etcd went back within five seconds, and nobody noticed

**Found by** the outside check of members and roles. Both synchronous standbys of five nodes stalled for a second. The primary seated the other two and saved 20 payments.
Those three and etcd crashed, and etcd came straight back on a snapshot. The first two elected, and the others later rewound the payments away.

**Cause.** A node that had read etcd at least every five seconds was taken to have seen every record. A change of the sync set and a restart of etcd fit into 1.5 s.

**Fix.** [A rule without a clock](../keeping-rivals-apart.md). After a restart of etcd, three silent members stop an election, however short the gap was.

**Tests.** `test_standbys_do_not_elect_although_etcd_went_back_within_a_moment`, and the model with `QUICK_RETURN`.

**Cost.** See the rule.
