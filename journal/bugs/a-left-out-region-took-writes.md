# A region that was left out acknowledged writes

**Found by** the outside check of suspected losses; it was a known issue. The home region lost power, and a far node took over with `recover-etcd`. Home booted before the link was back, elected with its own etcd, and acknowledged a payment that the shard never had.

**Cause.** After a restart of everything, the repository could stand in for a silent member. But the far node had moved on to another repository.

**Fix.** If every node that answers has restarted, and so has etcd, only the silent members can end the wait, or an operator.

**Test.** `test_a_region_that_returns_stands_down_once_it_meets_the_one_that_took_over`, and `Rivals.NodesThatAllRestartedMayHaveBeenLeftOut`.

**Cost.** A shard that loses all power while a member is away no longer starts by itself. It needs that member, `failover --without` or `node remove`. The two cases look the same from inside.

**Not fixed.** A region that was only cut off, so that its nodes or its etcd ran on, still takes writes after it is left out. For those nodes that is the same run as the death of the far node, which must stop nothing.
The far node has a new etcd and a new repository, so nothing that it writes reaches them. A lease would need a clock, and would stop home whenever the far node died.
`test_a_region_that_ran_on_acknowledges_nothing_once_another_took_over` is expected to fail.

Where both regions do reach one repository, `recover-etcd` could leave word there for the old primary to find. That was not built. It would only shorten the loss,
and a drill on a copy of the far node would stop the real shard, which cannot tell the two apart.
