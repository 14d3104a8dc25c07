# A deleted key stayed in new backups

**Found by** the outside check of backups, on 0.3.0.

**How it showed.** Rows were deleted, and their keys were still in every later full backup.

**Cause.** A split makes a fence from the start of a key, which may be all of it. Only a merge ever took a fence away.

**Fix.** When clean-up leaves a leaf in which no key begins with the low fence, it moves the fence up to the start of the first key that is left (T7 in the tree's README). The format is unchanged.

**Tests.** `TreeTest.NoNodeOfAnyLevelKeepsAnErasedKey`, `test_a_deleted_key_leaves_new_backups`. The tree's other tests now move fences too.

**Cost.** For each such leaf, a look at its left neighbour and one small record. The effect at peak was not measured.

**Limits.** The move is given up if a restart, a split or a merge comes between, or if the fence spans over seven levels. Such a fence, like one that 0.3.0 left, moves when the leaf next loses a key.
