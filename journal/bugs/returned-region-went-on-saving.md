# A region that returned went on saving beside the one that had taken over

**How it showed.** A far node took over with `recover-etcd --without`. The home region booted with its own etcd before the link was back, and elected.
Thirty seconds after the link returned it still acknowledged writes, and `status` said that it "can save nothing".

**Cause.** Only a candidate compared the members' reports with its record. A primary relied on etcd and on fences, and neither reaches it from another etcd.

| Option | Result |
|---|---|
| Run the candidate's check, `outdates`, in the primary | It is true for a moment after any `pause`, so it needs a read of etcd, and stops commits if etcd then goes back |
| Compare timelines or generations as they were | Both sides count on from the same values. A few switchovers at home put it ahead, and the wrong side passes for the newer |
| Stand down if a member's record lacks this node | An old record from before this node was added lacks it too |
| **Make `recover-etcd` leap a million epochs when it leaves members out** | One comparison, no etcd, and no new field. 0.4.0 takes the leap as any other later record |

**Fix.** Each second a primary asks the members that do not follow it, so a whole shard sends nothing more. It stands down for one that has leapt, or has a later record and timeline.
It then reports that generation as its own. Otherwise the next election, which does not wait for a far node, would begin it all again.
`status` names the side to stop, and no longer claims that a replaced primary can save nothing: after an accepted loss it can.

**The first fix forgot.** It kept that generation in one process. If the link failed again and that process restarted, home acknowledged writes within a second.
The primary now stores it as a notice, and so do its standbys. A notice that has leapt past a node's own record counts as a generation that the node has seen.

**What remains.** Until the two meet, both save. Home has a majority of its etcd and every saver of its record, so nothing there differs from a plain power cut.

**Tests.** `test_a_region_that_returns_stands_down_once_it_meets_the_one_that_took_over`, `Losses.APrimaryIsSuperseded...`.
