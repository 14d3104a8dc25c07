# `backup expire --repo` missed what every node's file asked for

**Found by** the outside check of the operator's tools, before 0.6.0 was released.

**How it showed.** Every machine was rebuilt with a file that keeps 84 months. An expiry from another machine then removed the monthly backup, which 0.5.0 kept.

**Cause.** Since [an earlier fix](replaced-members-forgot-the-retention.md), the shard does not follow such files, and expiry keeps the most of both. But only the nodes knew those files, and `--repo` asks no node. The same held for an edit that had not reached every file, and for a node that was down.

**Fix.** The primary stores each value in which a member's file differs, beside the settings. Any expiry counts those for the members that it has not heard. They go when the file agrees, or its node leaves. `status` now also names `set` and `reset` as ways out.

**Test.** `ShardSettings.AFileCountsAsItWasLastHeardUntilItsNodeLeaves`.

**Cost.** An edit of one file stores one more version of the settings. An edit counts from afar only once the primary has stored it, within some seconds.
