# A change of members that every witness has forgotten

**Found by** the model of [the rule about rivals](../keeping-rivals-apart.md), and shown on real nodes. It is what [the notices and marks](standbys-elected-behind-a-lone-primary.md) leave open.

**How it shows.** No standby answers, and the primary gains a member and saves a payment with it. Then etcd and the primary's whole machine go back, the newcomer is down, and the repository is away. The old members elect without the payment.
That breaks one assumption of the guarantees, that etcd keeps what it has acknowledged, and takes three more faults.

**Why no node can tell.** In run A all machines lose power while the repository is away. In run B the standbys lose power at the same moment, the primary goes on as above, and its machine and etcd are put back to that moment.
Every disk that can be read has the same bytes in both, no process remembers anything, and the repository answers in neither. So either the nodes wait in A, or the primary refuses the change in B, or B loses the payment.

**Failed attempts.** Both ways were built and run.

| Attempt | What it broke |
|---|---|
| Wait: an election without the primary's process needs the repository, unless all of etcd ran on | The known test passed. But seeds 1, 9 and 12 of the 24 of `tideline-simulate --rivals` got no failover. They lose one machine with its member of etcd while the repository hangs, which the shard must survive |
| Refuse: no member is added while no standby answers | `node replace` of a pair's dead standby failed. The only way on was to remove the standbys with `--accept-one-copy`, and to save on one disk until the new node served. That loses writes to one fault, in order to prevent a loss by four |

A refusal in shards of three or more alone would leave pairs open, and push a primary that has lost both standbys onto one disk in the same way. A removal that no standby hears of already needs `--accept-one-copy`.

**What narrows it.** The primary's machine keeps a mark, also of [a removal without a primary](a-removal-without-a-primary-left-no-mark.md). The repository hears of [changes in small shards](a-first-machine-forgot-its-standbys.md) too. [`recover-etcd`](recovery-asked-too-few-about-members.md) heeds all of them.

**Fix.** A newcomer [waits for an old witness](../a-forgotten-newcomer.md), unless it replaces a standby that stays off.

**Tests.** `Roles/Newcomer.*` in the simulator, `OMIT_OLD_WITNESS` in the model, and `test_a_forgotten_newcomer_stops_an_election_while_the_repository_is_away`.
