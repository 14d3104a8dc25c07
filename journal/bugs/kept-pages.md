# What a restore kept, and should not have

The rejoin and the restore of 0.4.0 were read for what they omit or trust. Five faults came out, and none is in a release.
These four were found by reading, and then shown by tests in `tests/repo/resume_test.cpp`.

| Fault | Result | Why the argument missed it | Fix |
|---|---|---|---|
| `--reuse` compared the folder with the archive's *end*. That end lies past a lost object | After a gap, the natural step is to restore to just before it. That erased the only copy of all later commits, unasked | "The archive reaches as far" was taken for "the archive has it all" | The archive counts only up to its first gap past the target or the fork |
| The notes of an unfinished restore went back to those of an earlier run, with an earlier target | A restore to that target finished, with later pages in it | Only the notes said how far the pages can have gone | The control file names the target too, and both must agree |
| A page had patches, lay past the end of the files, and was in their last slice | The restore finished with that page blank | One check covered the pages in the files, and another the slices past them. The tests' slices divided the files' length; real ones need not | That slice is fetched |
| A page with patches held its slice back to before a neighbour was left out as free | The restore failed, and passed when run again | The rule for blank pages looked at the folder's position, not the slice's | A slice with a blank page is kept only at the folder's own position |

We did not find out whether the tree ever edits a page past the end without clearing it; the page layer allows it.
An archived object that is present but damaged past the target still passes `--reuse`, since only reading all that log would show it.

## Notes that outlived their pages

Reading missed the fifth, and had passed it on the word of a comment. A rollback's test hung once: after `--reuse`, the new primary
had blank pages whose notes of position were of the abandoned history. They counted as damaged, so no standby could resync, and the shard took no writes.

`PositionFile::shrink` cleared the notes in memory, stored the journal's, and then cut the files. But storing loads each chunk that the
journal names, from the files that were not cut yet, and so brought the old notes back. A resync and a restore that starts over cut the same way.
Now that chunk is loaded first. The file's own test read all notes before each cut, and the restore's tests compared bytes
and never read a page with its note. One test now cuts unread notes, and every resumed or reused folder is read with its notes.

## Suspicions that did not hold

| Suspicion | Finding | How |
|---|---|---|
| A node that streams first drops log that it acknowledged | It starts a new log only past its own end, and no later than what all others hold. Otherwise it only moves the redo pointer | Read; `ACatchUpByPagesDropsNoLogThatOthersNeed` |
| `damaged-pages` is missing, as 0.3.0 leaves it in a mending, or is of another reason | The mending refuses to finish, and the node waits for a resync | A new test |
| A restored folder serves with blank free pages, or pages of another history | It is marked `resyncing` in the same write that joins it to the shard, and every page is compared | The program, with a dropped table, and with another shard's backup |
| A resync's new note of an equal page forgets that it is a hole | A note at the same position keeps that | Read |
| A chain read newest first skips a page | An older piece is passed over only when every page is taken. A blank stands only for a page that is free and unchanged | Read |
| A helper of 0.3.0 misreads the new choices for a page | It stores such a page if it changed past the start; the parent has the others | Read, in d8d19d6 |
| Pages that a killed node never synced are noted as kept | Opened files count as unsynced, and the first note syncs them | Read |

## Changed tests

| Test | Verdict |
|---|---|
| `ALongAbsenceIsMadeUpByPagesAndAShortOneByLog` | The choice moved to `absence_test.cpp`. What is left asserts more: that the log stays |
| `ResyncRepairsALostControlFile…` | Still an exact count, now 0: a page that equals the source's has its note mended, and the rejoin reads it |
| `LetsNoFreePageComeBackAsItsParentHasIt` | Every changed page is still free, which is what the fault needed |
| A folder restored into a member's place | It no longer checked that emptying the folder lets the node rejoin. It does again |
