# A subscription passed over commits that its publication did not cover

The outside checks of streams and of field use found it. Payments that committed between `DROP PUBLICATION` and its re-creation never came. Nor did the backlog after `SET PUBLICATION` to a new one. No error showed.

PostgreSQL 18 only warns of that, and the subscriber threw notices away. A shard as publisher did not even warn.

A notice with code 55000 now ends the stream before anything later is stored. The publisher repeats it at each start, so the error stays.

| For a shard as publisher | Verdict |
|---|---|
| Ask for the publications more often | Misses the backlog, where every name exists whenever it is asked for |
| Log each creation and drop | The sender meets the creation only after it has let the consumer pass the gap |
| **Store in each publication the position from which its name has existed** | Chosen. One that is replaced within a transaction inherits it |

The cost: a sender looks at the catalog once for each batch of log. It also warns where nothing was missed, if a publication was dropped and created in two transactions while the consumer lagged. Publications that 0.5.0 made count as having always existed.

The test is `test_a_commit_while_the_publication_is_missing_stops_it` in `tests/cluster/test_subscription_gaps.py`.

The check of this fix found two mistakes in it. The creation of a slot counted as written rows, which stopped a subscription for nothing. And a table that joined a new publication later in its transaction left a gap, so each such statement now dates it again.
Their tests are in `tests/cluster/test_subscription_set_ups.py`.
