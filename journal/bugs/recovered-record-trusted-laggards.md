# After `recover-etcd --without`, standbys that lagged elected a primary without the holder of saved writes

**Found by** the tester of the core. It took a crash of that holder just after the command, or only 50 ms of distance.

**Cause.** The new record made the best log's owner the primary, and all others synchronous. That says that each saved byte is on one of them too, which is false once the other copy is left out.

**Fix.** Their seats stand in (`kAbsent`), so the election needs that owner. Leaving out a primary whose seats all stand in is now refused too.

**Test.** `test_a_recovered_record_needs_the_node_with_the_best_log`, `Losses.ASeatThatStandsInHoldsNoSecondCopy`.

**Cost.** If that owner is lost before the first election after the command, it takes `failover --accept-data-loss`.

**Why the simulation missed it.** Its standbys seldom lag when etcd is lost, and then all answer at once.
