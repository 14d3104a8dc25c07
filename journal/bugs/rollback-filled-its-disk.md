# A rollback filled a disk after its decision, and the shard stayed down

**Found by** the outside check of large values.

**How it showed.** From 22% full, the leader's disk went to 100%. It retried for ever, and the others waited for it.

**Cause.** Only the staged file had its room. Each page is then written in its place, which for a logged or vacant page is a hole.

**Fix.** The leader counts those places, and holds their room in a file until it writes them. Before the decision it asks each member whether it has
room too. A dry run makes the same checks. A catch-up by pages had the same fault, and now replays instead.

**Test.** `test_a_rollback_is_refused_unless_every_node_has_room`.

**Cost.** Each member reads its page versions twice more. One that is down, or of 0.5.0, is not asked.
