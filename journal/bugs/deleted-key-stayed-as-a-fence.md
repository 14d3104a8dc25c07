# A deleted key stayed in new backups

**Found by** the outside check of backups, on 0.3.0.

**How it showed.** Rows were deleted, and their keys were still in every later full backup.

**Cause.** A split makes a fence from the start of a key, which may be all of it. Only a merge ever took a fence away.

**Fix.** When clean-up leaves a leaf in which no key begins with the low fence, it moves the fence up to the start of the first key that is left (T7 in the tree's README). The format is unchanged.

**Tests.** `TreeTest.NoNodeOfAnyLevelKeepsAnErasedKey`, `test_a_deleted_key_leaves_new_backups`. The tree's other tests now move fences too.

**Cost.** For each such leaf, a look at its left neighbour and one small record. The effect at peak was not measured.

## When something came between

That fix gave the move up in five ways, which were found by reading and then shown by tests.

| What came between | Cause | Fix | Test |
|---|---|---|---|
| A restart, or a writer that put the row back itself | The repeated undo found no row, and did not look at the leaf | It looks | `ErasedKeys.LeaveTheFencesThoughARestartEndsTheirUndoing` |
| A split | The leaf was found again by its last erased key, which may have moved to the new one | It is found by its fence too | `ErasedKeys.LeaveTheFencesThoughTheirLeafIsSplitMeanwhile` |
| A failed read | The leaf was forgotten before the work | It is forgotten after it | `ErasedKeys.LeaveTheFencesThoughAMergeFails` |
| A change of a neighbour during the move | The move was tried once | It is tried again | `TreeTest.AFenceMovesThoughItsLeafIsMergedMeanwhile` |
| The leaf was empty, and its neighbour too full for a longer fence | Neither a move nor a merge was possible | The neighbour is split | `TreeTest.NoEmptyLeafStaysBetweenFullNeighbours` |

**Cost.** Clean-up waited while it could not read a leaf's neighbour. That [was a bug](an-absent-neighbour-stopped-all-clean-up.md), and it now postpones that leaf.

## A full disk, and tall trees

A fence also stayed if that split found the disk full, since the failure was swallowed. The leaf is now postponed like one whose neighbour cannot be read, though without a warning.
And it stayed if it spanned over seven levels, since a record held 16 pages. One now holds 72, which is enough for any tree, and a fence that shrinks logs little of each.
The tests are `test_a_deleted_key_leaves_the_backups_of_a_full_disk` and `test_a_deleted_key_leaves_the_backups_of_a_tall_tree`.

## A restart while a leaf waits

Postponed leaves are kept in memory, 4,096 at most, so a restart forgot them. The background page check cannot make up for that: a leaf names its tree's serial number, but not its root.
Storing the leaves would take room, which is what they wait for. So the meta page's unused part names only their trees, up to 880 of them. A primary that finds a tree there, or that had too many leaves, searches all its leaves, 64 in a round.
Earlier releases leave those bytes alone, so this needs no feature level. The tests are `ErasedKeys.LeaveTheFencesThoughARestartComesWhileTheirLeavesWait` and `LeaveTheFencesThoughTooManyLeavesWait`.
