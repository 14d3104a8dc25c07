# After a rollback, writes waited for another node's resync

**Found by** the outside check of the core.

**How it showed.** No node served until a resync had ended, though two sound standbys stood idle.

**Cause.** The standbys let one of them rewind first. A sound node in a resync looked like one that was about to serve, but the primary counts on no node that rebuilds.

**Fix.** Such a node reports that it is copying, as an unsound one does, and nobody waits for it.

**Test.** `AfterARollback.NobodyWaitsForAResync`.

**Cost.** None.
