# The collector deleted files whose pack the disk had dropped

**Found by** the outside check of suspected losses.

**How it showed.** A disk confirmed and dropped one write of a pack's index. A single node could no longer read its values.

**Cause.** The pack was synced, but never read, before it became the only copy.

**Fix.** `PackWriter::finish()` reads every block back with direct I/O. On a difference the collection ends with nothing deleted.

**Test.** `Pack.IsNotFinishedIfTheDiskDroppedAWrite`.

**Cost.** Each pack is read once more.
