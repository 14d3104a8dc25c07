# One older disk lost saved writes, because every node on a machine of etcd answered

**Found by** the tester of the core.

**How it showed.** Five machines, with the shard's own etcd on n1 to n3. n2's node was stopped, and n1 was cut off. n3 was elected through its own and n2's member of etcd, and saved 20 payments with n5.
Then n2 and n5 lost power, n3 came back on an older disk, and n2's node started. n1 replaced its sync set, and answered without the payments, although they were archived.

**Cause.** etcd was doubted only if a silent node ran a member of it, on the belief that a node knows what its member has voted for. n2's knew nothing.

**Fix.** Any silent member is enough, once a machine of etcd has restarted. That was already the rule for an etcd of one member.

**Test.** `test_a_node_that_answers_does_not_speak_for_its_member_of_etcd`. One line of `Losses.AMachineThatRestartedMayHaveTakenItsEtcdBack` had expected the mistake, and now expects the doubt.

**Cost.** In a shard of four or more, a silent node without etcd can cause [the same waits](../../docs/failover.md#when-etcd-has-restarted) as one with it.
The tester of this fix met the worst of them: with two spare nodes of five off, a restart of the other three machines waits, where it had gone on. The two spare ones and one older disk
may be all the witnesses of a notice, so that wait cannot simply be dropped. Asking more witnesses would end it, and was not tried. `test_three_of_five_machines_restart_while_two_spare_ones_are_off` is expected to fail.

**Not chosen.** Doubting only where two machines of etcd have restarted or are silent. A node that was merely frozen knows as little of its member's votes.
