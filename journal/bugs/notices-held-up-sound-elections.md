# Notices held up elections that had no rival

**Found by** the outside check of [the rule about rivals](../keeping-rivals-apart.md), before its release. Three of five nodes did not elect, after the primary's machine and a spare one had failed.
It took either an earlier `node add`, or a stall of etcd in which two standbys' turns came.

**Cause.** `node add` told the old members of the new epoch by an ordinary notice, which stayed open. And a witness merged two candidates' notices into one that each took for a rival's.

**Fix.** A witness keeps each giver's notice, and a notice is no rival's if the process that gave it answers. That process would show a newer record if anything had come of it. The news of an epoch is a notice that is open only under older records.
A removal that left three members kept its notice open too, so a primary's removal now begins an epoch.

**Not chosen.** Giving notice only after the claim leaves two claims in a row blocking each other. Naming givers by their place among the members would have kept the format, but a removal shifts the places, and a restarted giver may have forgotten.

**Tests.** `test_three_of_five_elect_after_a_node_was_added`, `test_three_of_five_elect_after_etcd_has_stalled`, `Notice.IsARivalsUnlessItsGiverAnswers` and `Simulation.KeepsRivalsApart`.

**Cost.** The file `notice` and a node's report hold up to 64 numbers in place of one. 0.5.0 reads the newest.
