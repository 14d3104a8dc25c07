# A leaf whose neighbour could not be read stopped all clean-up

**Found by** the test of the fixes to storage, before 0.6.0 was released.

**How it showed.** After a restore on demand, one piece of the backup proved damaged. A `DELETE` of six rows left a leaf underfull beside a page of that piece. Updates of another, small table then grew the pages from 46 to 182 MiB in 25 s, without an end. Under 0.5.0, and without the `DELETE`, they stayed at 51 MiB.

**Cause.** [So that a fence moves after a failed read](deleted-key-stayed-as-a-fence.md#when-something-came-between), clean-up had begun to try a failed merge again before anything else. By reading, 0.5.0 stopped too if such a `DELETE` went on to a further leaf, since it then repeated both.

**Fix.** Such a leaf is postponed. Clean-up goes on, and comes back to it at the end of a round. After two failures it does so once a minute, since an attempt may wait 20 s for a repository.

**Test.** `ErasedKeys.HoldNoOtherCleanUpUpWhileTheirNeighboursCannotBeRead` and `ErasedKeys.HaveTheirLeavesMergedOnceTheNeighboursCanBeRead`.

**Cost.** Up to 4,096 leaves are remembered, and only in memory. One that is forgotten keeps its fence until a row is next removed from it.
