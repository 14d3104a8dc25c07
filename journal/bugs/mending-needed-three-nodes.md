# A damaged page was not mended with one other node

The manual admitted it. One of two nodes that met a bad page stayed `unusable`, and so stopped all writes, until an operator resynced it.

**Cause.** Mending always asked for a third node's copy. That guards against a primary which has built on a stale page, and which makes each
standby's page come out wrong.

**Fix.** The cache tells the two cases apart, and the reason in the control file keeps the answer. A page that failed its own checksum needs no witness.

**Cost.** Writes pause for some seconds while one of two nodes mends itself.

**Tests.** `test_one_of_two_nodes_fetches_a_page_that_a_query_meets`, `test_one_of_two_nodes_fetches_a_page_that_nobody_reads`, and with one
standby `test_a_primarys_stale_page_is_not_spread_to_the_standbys`.

A primary under `pause` [is mended in place](paused-primary-was-not-mended.md).
