# Nodes from before a rollback held writes up

**Found by** the outside check from a record.

**How it showed.** An election never ended. In another run, writes waited 48 s for the furthest node.

**Cause.** A winner counted on the flush of a node that had missed the rollback, which waited for the winner's record. And standbys let an earlier
member rewind first, however far behind it was.

**Fix.** A winner counts on no such node, and nobody waits for one whose log ends before the target.

**Test.** `AfterARollback.*`.

**Cost.** None.
