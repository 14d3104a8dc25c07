# A far standby added up to 32 seconds to a failover

**Found by** the outside check of [the rule about rivals](../keeping-rivals-apart.md), before its release. With one standby 70 ms away, a failover took four seconds longer if the primary's member of etcd fell silent, and 32 longer if the repository hung.

**Cause.** The winner gave the members 50 ms, and then waited for etcd and the repository to speak for the rest. It asked the members again only once those had timed out, and did all that twice.

**Fix.** It asks them again meanwhile, and goes by whichever ends the doubt first. A candidate's probe had the same fault for members that are further away still, so one in doubt gives those half a second more before it claims.

**Test.** `Simulation.KeepsRivalsApart`, in simulated time. On real nodes and a crowded machine, the two cases took 1.0 and 2.0 s from claim to primary. Those tests asserted a speed, so they were not kept.

**Cost.** Half a second, if a standby is silent as well as the primary.
