# A barred node was removed with the only other copy

**Found by** the outside check of clients' records. The only standby that was not barred lost its disk, and `node remove` of the barred one succeeded without `--accept-one-copy`.

**Cause.** A barred node does not count as a copy that remains, so its removal was taken to change nothing. But `node unbar` would have made it one.

**Fix.** A barred node that answers, and is sound, is guarded like any other. A silent one may still go.

**Test.** `WholeCopies.ABarredNodeStaysWhileItHasTheOnlyOtherCopy`.

**Cost.** That removal needs the flag.
