# After a rollback, one damaged page cost a resync

**Found by** the outside check from a record.

**How it showed.** A node that was added later read all its pages.

**Cause.** A mending counts as an unfinished rewind, and did not store under which timeline. So it seemed to have copied pages from before the loss.

**Fix.** It stores the node's timeline.

**Test.** `Rewind.AMendingLongAfterARollbackIsNoResync`.

**Cost.** None.
