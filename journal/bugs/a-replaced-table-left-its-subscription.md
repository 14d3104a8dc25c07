# A replaced table got no more changes

The outside check of streams found it. A subscribed table was swapped for a copy of the same name. Its changes were then left out, while the rest of each commit was applied.

The table was found by name and its position by oid. So it passed for one that was published later, and those were left out with a line in the node's log.

A change of any published table without a position now stops the subscription until `REFRESH PUBLICATION`. Stopping at every such table would never end for one that has left the publication with changes in the backlog. So the subscriber first asks whether it is still published.

The cost: a table that is published later stops the stream at its first change, where PostgreSQL goes on without it.

The test is `test_a_replaced_table_stops_it_and_an_unpublished_one_does_not` in `tests/cluster/test_subscription_gaps.py`.
