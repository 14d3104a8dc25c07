# After recover-etcd, the election waited for a repository that was declared lost

**Found by** the outside check of the operator's tools. `recover-etcd --without-second-repository` succeeded, and no primary followed. Each election asked for that flag again.

**Cause.** The archive was ahead of the nodes, so the record told the winner to fetch it. It did not say which repositories the operator had given up, and the winner read both.

**Fix.** The record keeps that, for either repository, until the next timeline is recorded.

**Test.** `test_the_election_after_recovering_etcd_knows_that_the_second_repository_is_lost`.

**Cost.** Two more fields in the record.
