# Standbys elected after their primary had gone on without them

**Found by** the model of [the rule about rivals](../keeping-rivals-apart.md), and then shown on real nodes. Both standbys were frozen and removed, and the primary saved a payment alone.
It died, etcd went back to a snapshot, and the standbys woke and elected without the payment. Adding a member while no standby answered did the same.

**Cause.** The rule took it that one suspect cannot hide a write, since a write takes two disks. But a primary can change the members by itself, and then needs none of the old ones.

**Fix.** In every shard, a second member or the repository stores a notice before three or more members gain one, or three become two. A candidate that does not hear the primary's recorded process now reads the repository's notices once, after its fence.
If a member is silent and most of etcd has restarted, the repository must answer, and no rival's notice may be open. Otherwise only a notice of a later epoch stops the election, and the repository gets one timeout to show it.

**Wrong guesses.**

- A notice before the last standby goes. That standby is always silent by then, so a shard of two could not have gone on without its repository. A record of two members elects only with both, so the step from three to two is the one that counts.
- That notice in its giver's name. The model had a standby remove the third member, the primary build on that, and the standby then excuse its own notice. It is now nobody's.
- The repository in every failover. The loss of one machine during an outage of the repository would then have stopped the shard.

**Tests.** `test_members_left_behind.py`, `Simulation.KeepsRivalsApart`, and the model with `OMIT_LOOKING_FOR_A_LONE_RIVAL` and `OMIT_NOTICE_OF_A_PAIR`.

**Cost.** A failover lists one folder of the repository, or reads etcd's metrics if that is quicker. A repository that hangs adds up to two seconds, if a member of etcd is away too.
A failover waits for the repository if most of etcd has restarted since the primary last noted it. Those changes of members need the repository while no standby answers.

**Later.** With the repository away, the standbys still elected if the primary returned on an older folder. Its machine now keeps the change's epoch in the folder of marks, and the node reports that from its start
(`test_so_does_the_primarys_machine_while_the_repository_is_away`). A machine that cannot store it only warns.

**Not fixed.** The primary's whole machine returns on an older disk that takes etcd back, while the repository is away. See [what is left](../keeping-rivals-apart.md#what-is-left).
