# A switchover shut clients out for 30 s, took effect later, or left a commit in doubt

**Found by** the outside checks of roles and of histories, on 0.3.0.

**Cause.** The primary waited for its successor with the doors closed, the request never lapsed, and a drain that had not ended was ignored.

**Fix.** After four timeouts without a claim, the primary withdraws its offer and rewrites the record, which spoils a claim that is under way. After a drain that did not end, it waits until its log is saved, or fails.

**Test.** `test_a_switchover_to_a_node_that_stalls_ends_soon_and_for_good`, `test_a_switchover_waits_for_a_slow_commit`.

**Cost.** One more round trip in a switchover. Beside a slow commit, clients are shut out until that is saved, for at most ten seconds.
