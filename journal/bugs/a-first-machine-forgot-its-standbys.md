# A first machine forgot that its shard had grown

**Found by** the outside check of the core.

**How it showed.** A single node gained standbys, and they saved a payment that was not archived. Its machine, which ran etcd, went back to a snapshot from before. It led alone and gave the payment's number again.
`recover-etcd` then took its later timeline for the best log, and the standbys gave the payment up.

**Cause.** Only that machine recalled the step from one member to two, and a record of one member read no notices.

**Fix.** Every change of members in a shard of one or two is announced to another of them, or else to the repository. A single node looks for such word when etcd has restarted, as larger shards do.
`recover-etcd` also refuses if the best log lacks commits that a standby knows to be saved, and names both ways on.

**Tests.** `test_the_repository_shows_that_a_single_node_has_grown`, and `test_a_recovery_does_not_choose_between_two_histories`.

**Cost.** A single node lists one more folder at such a start. While the repository is away, its first `node add` and the removal of a last standby take up to ten seconds longer.

**Not fixed.** If the repository is away during the change, and gets no later log before the machine goes back, the node still leads alone. Refusing the change would keep a shard from gaining its second copy just when it has no other.
See [a forgotten change of members](a-forgotten-change-of-members.md).
