# Bugs found by a review

The code was read against [the hazards](../../docs/internals/hazards.md), the invariants, and the documentation of S3,
etcd, `fsync` and PostgreSQL's protocol.

| What | How it was found | Fix |
|---|---|---|
| A meta page of zeros passed for a store that was never formatted. The primary formatted it anew, which is logged, so it would have emptied every node | Asking of each page what happens if it reads as zeros, which passes the checksum. Without the fix, the test that zeroes each page in turn gets wrong rows | Formatting is refused once a page was ever taken or the log is long. The node becomes `unusable` |
| A lane directory of zeros hid aborted writes from clean-up, which then showed as committed | The same; wrong rows | `pin_written()` takes zeros for damage |
| A space map of zeros would have offered live pages as free | The same reading; the test has only the first map, which was already checked | The same |
| A root of zeros read as a dropped tree, whose undo clean-up skips | The same | The same |
| A node that met damage while it was promoted was not marked `unusable`, and could campaign again | Following the errors above upwards | It checks for damage when promotion fails |
| Whether a login worked could depend on an unsaved `CREATE ROLE` or `DROP ROLE` | Listing each way in which a byte reaches a client (I7) | A login waits up to 2 s for the catalog to be saved, then is told to try again |
| Deleting the `lock` file, as operators do with stale ones, let a second process open the folder | H22 | The control file is locked too |
| Any file in `log/` that ended in `.retired` was deleted | H22 | Only the exact form of the log's own names |
| An S3 server that ignores `If-None-Match` went unnoticed, so a manifest could overwrite the failure that expiry had recorded | S3's documentation, and reports of such servers | The identity is put once more before writing; a server that accepts it is refused |
| S3's `ExpiredToken` comes with status 400, and was blamed on the endpoint. `IncompleteBody` and checksum mismatches were not retried | S3's error codes | They are classed by name |
| `AWS_REGION` was ignored, against the manual, because `s3_region` had a default | Rereading the defaults | The default applies after the environment |

No mismatch was found with etcd's gateway or PostgreSQL's message flow. About 50 statements that a role
without privileges must not run were all refused.

## Left as it was, and mended later

A disk that confirms a write and later returns the older page defeats the checksum. Catching that needs each
page's position kept somewhere else, which costs a second write or a structure as large as the database.
Tried by putting an old page back on a stopped primary: it served the old row, and `tideline compare` named the
page. The next write to that page made both standbys `unusable`. [lost-writes.md](../lost-writes.md) has the remedy.

## A second reading, after patches

Patches, positions, the echo line, shortcuts, table locks that stand aside and the sorted restore were read together,
against each step at which a crash can fall.

| What | How it was found | Fix |
|---|---|---|
| On a full disk a sweep failed at its patch file, so the redo pointer stood still and no log was freed. Checkpoints had needed no new space before | Asking of each new file what I12 reserves for it. In the test, 16 steps in a row moved nothing | That step writes whole pages |
| Patch files could take 256 MiB of the log's reserve, which is all of it on a disk of 2 GiB | The same | No patch is made while writes are refused |

Suspected, and found sound:

- Patch files are replayed side by side, so an older patch can land on a torn page after a newer one. Its stale bytes
  are all rewritten, since a file counts only while the log after its goal is replayed.
- A note of position can reach the disk before its page. The page then counts as torn, and whatever it lacks is in a patch or the log.
- The released program meets shortcut records and the flag of a first version. Its clean-up skips records of unknown
  types, and its writers copy no unknown flag. `tests/cluster/test_upgrade.py` has each version lead the other under load.

## A young shard began a second repository

A shard that had deleted no log took an empty place for a new repository, since it could fill that one whole. A new
shard whose machines reboot before their backup disk is mounted is just such a case: its log went to the mount point, and
the real archive had a gap. What was archived had been remembered only in memory. Each node now leaves the file
`archive-begun` when it first hears of archived log.

Test: `test_a_young_shard_that_restarts_without_its_repository_begins_no_other`.

## Damaged log was reported as a lost connection

`Stream.TakesDamagedLogFromTheArchive` failed once on a busy machine, and then 75 times in 360 on three cores. A lane
that met a damaged record closed its connection before it reported the damage, and the primary's complaint about that
could win. The primary was then not told to verify, so the standby needed another attempt. With the order changed, none of 360 failed.
